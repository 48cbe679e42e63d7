# 970. Group load cannot replace large values

Status: fixed
Found by: the tester of upgrades

**How it showed.** `load --group --overwrite` failed once the values had grown.

**Cause.** One read asked for too much.

**Fix.** `load --group` halves a read whose answer is too large.

**Test.** `a_load_replaces_values_that_no_one_answer_can_hold` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `group-load-cannot-replace-large-values.py`.

**Cost.** A few refused reads. Not measured.

**What failed, and what is left.** The two loaders are still apart.
