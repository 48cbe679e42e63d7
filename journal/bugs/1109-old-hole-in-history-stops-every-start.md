# 1109. Old hole in history stops every start

Status: fixed
Found by: the tester of the fixes of store

**How it showed.** A record that the checkpoint covered had a zeroed block. With no inotify, every start then stopped with "was overwritten while in use". With it, a `touch` of that segment did the same.

**Cause.** The fix of 1046 walked the whole segment, so it judged records that this run had never seen whole. With no inotify, a segment's first open also counted as a foreign write.

**Fix.** The walk starts at the first record that this run has read or written. The sector before that counts too, if it was there at the open. A first open is no write.

**Test.** `a_hole_in_history_from_before_the_open_stops_nothing`, and `stuck/old-hole-in-history-stops-every-start`.

**Cost.** One sector is read at an open.
