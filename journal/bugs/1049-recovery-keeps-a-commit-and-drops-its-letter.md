# 1049. A forced recovery keeps a commit and drops its letter

Status: fixed
Found by: the tester of the last record

**How it showed.** A leader wrote a commit with a letter that no follower got, and died. The other two sent the same receiver a later letter, and were lost.
After `force-recover` on the first, the debit was there and the credit never came. Release 0.4.0 does so too.

**Cause.** A letter's id is its `seq`, and the receiver had one mark for all of a sender's letters between two revivals. The lost history had moved it past that id.

**Fix.** Each run of a writer has its own mark, since only within one do all histories agree. That covers a lone node on an old copy of its directory too.

**A wrong guess.** That alone seemed enough. But a client retries through an election, so the lost history has usually saved the revived commit too, and the old mark had hidden that.
So every identity that can run under two leaders now gives a stamp. Its letter leaves a stub only if its `since` is not in the writer's line, or its sender has been revived.

**Not chosen.** The last few lines in one mark: it cannot answer for an older one. A stub for every letter: a key each, for a week.

**Test.** `rounds::a_recovery_delivers_the_letters_that_it_revives_unless_their_retries_have_come`, and the script, also with `retry`.

**Cost.** A pair of groups keeps one more key, of about 90 bytes, for each term or restart in which it had a letter. Letters that 0.4.0 posted have no line, and keep the old mark.
