# 1193. An old disk finishes its growth before it has vouched, and then serves a moved group (1149 by another way)

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A lone node started on a snapshot from before a move, and rightly waited for the group's paused owner. But it grew to three, and was restarted. The partition then gave the old value, and 100 confirmed puts were dropped.

**Cause.** Only that process knew that it had not vouched, and a partition of three never does.

**Fix.** The sole voter of a pooled store sends its peers nothing while it leads and has not vouched. To them that is a cut link, so none votes or serves a read.

**Test.** Script in CI: lose/old-disk-that-finishes-growing-takes-a-moved-group-back

**Cost.** A growth waits for whatever the node's requests wait for.
