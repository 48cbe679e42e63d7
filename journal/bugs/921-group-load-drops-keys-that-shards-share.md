# 921. Group load drops keys that shards share

Status: fixed
Found by: the tester of upgrades

**How it showed.** `load --group --overwrite` kept one of eight values of a key.

**Cause.** It looked for repeats only within a batch.

**Fix.** `load --group` refuses a key that the same run has written.

**Test.** `a_load_never_overwrites_a_key_of_its_own` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `group-load-drops-keys-that-shards-share.py`.

**Cost.** One number in memory for each commit. Not measured.

**What failed, and what is left.** The plain `load` still looks for repeats only within a chunk.
