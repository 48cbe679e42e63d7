# 1410. After a relief, three running nodes with slow syncs elect nobody

Status: fixed
Found by: a tester, before reliefs were released

**How it showed.** A relieved voter came back just as the leader restarted. With syncs of 200 to 300 ms, terms rose about once a second for 40 s and more, with no winner. Nothing was lost.

**Cause.** A candidate must pass the term of each learner that it asks, and it did so at every hello. The relieved node's old log called the new voter a learner, so it took each new term from that one, and its next hello ended the bid before the vote was written.
The model has one answer for each bid, and no time, so it could not show that.

**Fix.** Only a learner's first answer after the list was read counts. Any relief that a disk has forgotten came before that.

**Test.** `the_relieved_voter_does_not_end_each_bid_of_one_that_has_restarted`, which fails without it.

**Cost.** None.
