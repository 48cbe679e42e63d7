# 920. Group load takes a cut dump

Status: open
Found by: the tester of upgrades

**How it showed.** `load --group` exited 0 with 150 of 800 keys.

**Cause.** It ignored the shard of the last key, and awaited no end of `--groups`.

**Fix.** `load --group` compares the last key's shard, and awaits the last line of `--groups`.

**Test.** `a_load_refuses_a_dump_that_ends_early` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `group-load-takes-a-cut-dump.py`.

**Cost.** None known. Not measured.

**What failed, and what is left.** Still open: a `--groups` dump that is cut after its first line passes. `load` takes `"groups":true` there, which `dump` has yet to print. Lines stripped of `shard` pass if cut just at a namesake.
