# 987. Hard linked copy commits into the original

Status: open
Found by: the tester of one store

**Promise.** P75 (one writer, one directory; "touches no other store"), P1. The manual does not warn of hard links.
**Trigger.** `cp -al store copy` of a stopped store, a common cheap snapshot. Later a writer opens the copy, as for a drill, while the original is stopped. No fault.
**Seen.** 3 of 3: a `delete_range` committed to the copy is replayed by the original, which opens with no error and has 0 of its 2 saved keys. Control (`cp -a`) 3 of 3.
**Cause.** The two share the inodes of the segments and logs, which are written in place. Nothing looks at link counts. `Claim::take` (disk/src/disk/claim.rs) already has `lock`'s stat, and could refuse, or unshare the files, when `st_nlink > 1`.

Expected to fail: lose/hard-linked-copy-commits-into-the-original
