# 1134. Timed out letter applies twice

Status: open
Found by: the tester of the fixes of record

Promise: each letter applies once, also across a restore (groups.md, restore.md).
Trigger: a bare identity's commit is lost on the network. `Unknown.identity` saves it. The sender is restored from before, and the caller replays the bare identity.
Seen: one commit in the sender, and its letter applied twice. After 3 of 3, before 2 of 2. The control holds.
Cause: after a timeout the identity has a group's `born`, so `post` gives its letter no stamp, though a bare repeat may follow. It has the root of 1126.

Expected to fail: wrong/timed-out-letter-applies-twice
