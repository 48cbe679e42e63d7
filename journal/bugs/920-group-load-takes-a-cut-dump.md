# 920. Group load takes a cut dump

Status: fixed
Found by: the tester of upgrades

**How it showed.** `load --group` exited with 0 after 150 of 800 keys.

**Cause.** It ignored the shard of the last key, and awaited no end of `dump --groups`.

**Fix.** It compares that shard. The first line of `dump --groups` has `positions`, by which the load knows to await a marked last line.

**Test.** `a_load_refuses_a_dump_that_ends_early`, which cuts each dump after every line.

**Cost.** The `load` of 0.4.0 refuses that first line.

**What was left** is bug 1094.
