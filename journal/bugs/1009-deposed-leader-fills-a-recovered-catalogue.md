# 1009. A deposed leader fills a recovered catalogue

Status: fixed
Found by: a reading of the limits that the manual and the journal admit

**How it showed.** By reading. A recovered catalogue has no lists, so a deposed leader's could be the first, and an old disk could then win a doubtful election by it.
A catalogue that was recreated while it ran out of reach gave old lists too.

**Cause.** Only a later list fenced an earlier one.

**Fix.** The catalogue answers a first offer with a challenge, which the leader repeats once a quorum has confirmed its term. It also refuses an era or a generation that its map shows to be over.
A catalogue's recovery or recreation needs its silent nodes named with `--off`.

**Test.** `fleet::catalogue::the_catalogue_takes_a_first_list_only_from_one_that_has_led_since_it_asked`. The whole story was not run.

**Cost.** Two more round trips for a first list. A leader of 0.4.0 is not challenged.
