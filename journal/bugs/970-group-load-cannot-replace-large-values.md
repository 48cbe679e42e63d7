# 970. Group load cannot replace large values

Status: open
Found by: the tester of upgrades

**P80, P27.** `load --group --overwrite` cannot put a dump back once the group's values have grown. Every rerun fails alike.

**Trigger:** no fault. A group has 1,000 small values, is dumped, and the values then grow to 70 kB each.

**Seen:** "the answers pass the limit of 67108864 bytes; ask for less at once", and 0 of 1,000 keys came back, in 3 of 3 runs. No flag asks for less. **Control:** with small present values all come back.

**Cause:** `crates/cli/src/groups/load.rs`, `save`, reads the present values of up to 1,024 keys in one request. The batch is sized by the dump's values. The plain load halves such a read, in `commands/load/present.rs`, `values`.

**The finder's proposal:** use that halving for groups too, best by one loader for both.

**Elsewhere:** without `--overwrite` the same read would hide which key differs. The group's loader also lacks the plain one's retry after a conflict.

Expected to fail: promise/group-load-cannot-replace-large-values
