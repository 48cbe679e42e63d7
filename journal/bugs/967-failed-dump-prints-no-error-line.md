# 967. Failed dump prints no error line

Status: open
Found by: the tester of upgrades

**P358.** A plain `dump` that fails before its first line prints no `{"error":"incomplete"}`. Where dumps are joined, which `load` allows, the pipe exits with 0 and a whole partition is missing.

**Trigger:** `(dump A; dump B) | load`, while B is down.

**Seen:** the second dump exited with 1 and printed nothing, and the load exited with 0, in 3 of 3 runs. **Control:** with both up, both load.

**Cause:** `crates/cli/src/commands/dump.rs`. `dump_cluster`, `dump_dir` and `observe` return early errors without passing through `end`. A group's dump by `--addr` passes all through it.

**The finder's proposal:** call `end` once, around all of `run`.

**Elsewhere:** a missing or stale directory, a shard out of range, and damage in a dump's first chunk take the same path.

Expected to fail: promise/failed-dump-prints-no-error-line
