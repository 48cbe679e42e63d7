# 648. With no `--memory`, a node was killed in a container of 384 MiB

Status: fixed
Found by: a tester

**Fix.** The default is at most three quarters of what the limit leaves beyond 128 MiB. The limit is the least of the machine's memory and its control groups', of either version.

**Test.** `stuck/default-memory-ignores-the-container`, and `the_default_budget_fits_a_small_container_and_is_no_larger_in_a_large_one`.
