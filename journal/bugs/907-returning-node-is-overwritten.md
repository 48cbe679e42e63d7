# 907. Returning node is overwritten

Status: open
Found by: the tester of stated limits

**Promise:** P174, P76.

**Trigger:** two nodes crash just after a commit, as under any load. After a forced recovery the follower returns, with a sound disk. With `damaged`, its manifests have four wrong bytes instead.

**Seen:** 3 of 3, and 2 of 2. None of its files keeps the confirmed commit, and `cluster status` does not mention it.

**Control:** holds if it crashes 4 s later and is sound.

**Cause:** `start` in crates/replication/src/leader/followers/feed.rs falls back to `echo.committed`, and so cuts the tail. A follower never knows that its last entries were saved.

**The finder's proposal:** across a forced recovery, any entry that the leader lacks makes a node `Diverged`. A store that does not open is replaced only if it is known to be of this epoch. Operators then empty some directories that held nothing saved.

**Elsewhere:** the lost leader's own last batch.

Expected to fail: lose/returning-node-is-overwritten
