# 923. Group dump to a time gives the copy it left

Status: open
Found by: the tester of backups

**Promise:** P249, P82, P248.

**Trigger:** a group moves to a new partition, and is written there. Then either:

- the cluster is restored to before that partition existed, and the operator fetches the group's later state (plain use); or
- the new partition has made no backup yet, as with an unmounted volume (`unmounted`).

**Seen:** 3 of 3 and 2 of 2 runs. The dump exits 0 with the value from before the move. It only warns that "no backup has a later copy", which in the first case is false. The manual's `&&` recipe would go on to `erase`.

**Control:** holds.

**Cause:** `crates/cli/src/groups/saved.rs`. `look` skips a partition whose *newest* backup is plain or absent, whatever it was at that time. `find` then accepts a sealed copy.

**The finder's proposal:** judge by the backup of that time. With `--at`, accept a sealed copy only if its move's target is covered then, and had not taken it.

Expected to fail: wrong/group-dump-to-a-time-gives-the-copy-it-left
