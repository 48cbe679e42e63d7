# 1225. `compact --group` succeeds during a move, and the target keeps the deleted value

Status: fixed
Found by: the tester of the core

**Promise.** P221: the slow erasure (delete, `compact --group`, wait until `ranges` shows only `owned`, wait for history) leaves no value.

**Trigger.** No fault. The delete and the compaction come while the group is moving, after the target has copied the key, and before it replays the delete. The script widens that gap with `--move-rate 50kB`. A strained or lagging mover has it too.

**Seen.** 3 of 3 on fd5f8b51. `compact` exits with 0. Thirty seconds after the drop, with `--history 8s`, the source is clean, but a live table on all three of the target's nodes has the value. The control deletes after the move, and holds.

**Cause.** `compact::group` compacts the incoming copy too early, which writes the value to a table. The delete comes later, and nothing compacts there again: `scour` covers only dropped parts. `held_by` has `move:`, but only `copy:` fails the command (bug 944), and the guide says that waiting is enough. `erase` shares this code, as does a moving sender's outbox.

**Fix.** `compact --group` and `erase` wait until no partition has an incoming copy of the group or of its senders. After `--timeout` they compact what there is, and fail. A move that opens later never copies the key.

**Test.** The script, which failed before.

**Cost.** During a long move both now fail, where they used to succeed too early. `erase` has deleted the keys by then.

Script in CI: secure/compact-misses-a-moves-target
