# 921. Group load drops keys that shards share

Status: open
Found by: the tester of upgrades

**P80, P359.** Moving a plain store into a pool drops values, and `load` counts them as loaded.

**Trigger:** `dump | load --group G --lane L`, as `load`'s own error advises, where several shards have one key name. `load` then fails on a key that it has itself just written: "has another value here: to replace it, add --overwrite". The operator does so.

**Seen:** exit 0 and 8,808 keys counted. The group has 8,801, with 1 of 8 titles, in 3 of 3 runs. They are lost once the source is deleted. **Control:** with distinct names all arrive.

**Cause:** `crates/cli/src/groups/load.rs`, `run`. The check "this key was given before" sees only the current batch of 1,024 keys. `parse` discards the line's shard.

**The finder's proposal:** refuse lines of more than one shard for one lane, or give each shard a lane. Never overwrite a version that this run wrote.

**Elsewhere:** the plain `load` checks repeats only within a 64 MiB chunk, which matters for joined dumps.

Expected to fail: wrong/group-load-drops-keys-that-shards-share
