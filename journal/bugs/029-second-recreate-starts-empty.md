# 29. A second `--recreate` started a partition empty

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a first try had failed, one on blank nodes needed no `--accept-data-loss`.

**Cause.** Any placement that was only planned counted as having nothing to lose.

**Fix.** Only a plan of generation 0 does. The check also runs when the same plan is run again.

**Test.** `a_recreation_that_was_only_planned_is_no_licence_to_start_empty`, which fails with the binary of 5e87bd0.
`promise/second-recreate-starts-empty` exits 0.

**Cost.** None.
