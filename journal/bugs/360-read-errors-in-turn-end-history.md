# 360. Read errors on one copy after another still ended all history

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** Each node's disk gave EIO for 1.5 s, in turn. Each took an image, and a recent cursor got `too_old`. The fix of 54 caused it.

**Cause.** The fix of 293 read the files again only once. With healthy peers a repair is granted at once, so that read fell in the same outage.

**Fix.** It reads them each second, for 10 s.

**Test.** `unreadable::a_read_error_of_seconds_on_one_copy_does_not_cost_it_its_history` in the cluster's simulator fails without the fix.
`promise/read-errors-in-turn-end-all-history` holds.

**Cost.** The repair of a real bad sector starts 10 s later, with that copy closed meanwhile.
