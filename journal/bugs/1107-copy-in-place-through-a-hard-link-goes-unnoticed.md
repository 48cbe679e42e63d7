# 1107. Copy in place through a hard link goes unnoticed

Status: open
Found by: the tester of the fixes of store

**Regression of 1046/1057: bug 986 is back for this way in.** Promise: what is called saved is kept.
Trigger: an older commit log is written in place through another name of the same inode, such as a `cp -al` snapshot's. That is unusual.
Seen: 10 of 10 commits were called saved after the copy had closed its file, and the store then does not open. 2 of 2. The control (the store's own name) holds. ci2 holds.
Cause: the watch is on the directory `commits`, and the kernel tells only the directory of the name that was used. The read-back that caught it is gone. A watch on each open segment's inode would see it. An overlay's upper directory is probably alike (not tried).

Expected to fail: lose/copy-in-place-through-a-hard-link-goes-unnoticed
