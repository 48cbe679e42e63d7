# 1796. `load --overwrite` never ended in a held group with larger values

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Each run failed with "split it", and loaded none of 1,000 keys.

**Cause.** It cut its commits by the dump's bytes alone. Under a hold, the values that they replace count too.

**Fix.** It has read those values already, and halves a part until they have at most 8 MiB. It does so with no hold too, since it cannot tell.

**Test.** `a_load_replaces_more_than_one_commit_can_preserve` in `crates/cli/tests/cli/groups/legal.rs`.

**Cost.** Such a part's values are read again at each halving.
