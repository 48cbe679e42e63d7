# 1072. A move into a damaged free shard never ends, and `--timeout` does not end the command

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P73: other shards go on. P128: a target needs a free shard. `--timeout`.

**Trigger.** A lone target has lost the log of a shard that no range uses. A group is moved there.

**Seen.** The range stays `incoming`, and `cluster move --timeout 5s` does not end (25 s in 3 of 3; once 300 s with `--timeout 8s`). The control holds. `--cancel` works, and the source goes on serving.

**Cause (by reading).** `new_copy` (groups/src/edits.rs) takes the first shard of the longest free run, damaged or not, so each later move gets it again. The digest's error counts as `Unavailable`, and is retried for ever. `follow` (cli/src/commands/cluster/move_range.rs) counts any time in `Checking` as progress.

Expected to fail: stuck/move-into-a-damaged-free-shard-never-ends
