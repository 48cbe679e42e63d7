# 920. Group load takes a cut dump

Status: open
Found by: the tester of upgrades

**P359.** `load --group` exits with 0 on a dump that was cut short, so the operator deletes a source that was only partly copied.

**Trigger:** `dump` is killed in a pipe, or its file loses whole lines. Either:
1. A plain store moves into a pool, and the name of its last key, such as `unread`, is also in an earlier shard.
2. The dump is from `dump --dir --groups`, and its remaining lines are one group's.

**Seen:** exit 0 with 150 of 800 keys, both ways, in 3 of 3 runs. A plain `load` refuses the first kind. **Control:** whole dumps load.

**Cause:** `crates/cli/src/groups/load.rs`. In `run`, `Ending::At` drops the shard from `ends_at`, so that name in any shard ends the dump. In `parse`, a first line with neither `group` nor `store` awaits no end, though `--groups` marks one.

**The finder's proposal:** compare the line's own shard. Let every first line say how its dump ends, and share one reader between both loads.

**Elsewhere:** `load --group` also ignores `--same-store` and `--other-shards`.

Expected to fail: wrong/group-load-takes-a-cut-dump
