# 984. Checkpoint drops the copies of a shortened log

Status: open
Found by: the tester of one store

**Promise.** P1; P75 in spirit (its words cover only a log found shortened at an append). The result is an error, so P73 holds.
**Trigger.** A shard's log is shortened under a live node, after its last append and before the next checkpoint (up to 60 s under load).
**Seen.** 3 of 3: the node checkpoints and exits 0, and 0 of 50 saved keys can be read afterward. With `killed` (the same cut, then SIGKILL before the checkpoint) all 50 are read, 1 of 1: the store had sound copies, and the checkpoint gave them up. Control 3 of 3.
**Cause.** `Mender::step` (store/src/checkpoint/mend.rs) has `size < saved.carried_end` in hand, and still counts the log as synced. `check_copies` covers only the helper's copies, and `trim` even lowers `synced` to the short size. It should rewrite from the copies, or fail.

Expected to fail: lose/checkpoint-drops-the-copies-of-a-shortened-log
