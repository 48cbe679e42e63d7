# 1236. A move to a slow target takes its whole last phase off every age

Status: open
Found by: the tester of the core

**Promise.** P120: in a move "an age may lose up to 1% and a second".

**Trigger.** The target's syncs take 300 ms. No load is needed.

**Seen.** 3 of 3 on fd5f8b51, lone partitions: the moved key is 8 s old, and its twin that stayed is 15 s. With a quick target they are 6 and 7. Keys expire late, never early, so this is minor.

**Cause.** `Mover::run` reads the source's ages before `seal()`, which follows the source for any length of time. `Ages::of_copy` then counts on only from the take. By reading, a move that callers outrun (bug 1200) loses all of that wait.

Expected to fail: promise/slow-move-loses-ages
