# 213. A purged value came back on a node that joined afterwards

Status: fixed
Found by: the tester of replication's and backups' fixes

**How it showed.** No file had the value after `compact --purge`. A new node was then sent every commit from `seq` 1, and had it in its files, its
feed and its backups.

**Cause.** The store and the replica each keep their latest entries in memory, and let go of them only by size.

**Fix.** A purge has both drop the entries that it has taken off the disk. A node that lacks those gets an image.

**Test.** `replacements::a_new_node_is_not_sent_what_was_purged`: without the fix the value was sent. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** A follower that is behind when its leader is purged needs an image.
