# 131. An observer said fresh without a commit whose caller held the receipt

Status: fixed
Found by: the tester of observers

**How it showed.** On a slow link, for 7 s.

**Cause.** A reply counted as written when HTTP/2's whole flush ended, and a large frame could share that flush.

**Fix.** The buffer that holds replies is written and flushed by itself, and their roots are returned before the frame behind it is begun.

**Test.** `a_reply_is_returned_while_the_frame_behind_it_still_waits` timed out without the fix. `wrong/observer-fresh-without-a-held-receipt` exits
0.

**Cost.** One more write when a small reply and a large frame leave together; not measured.
