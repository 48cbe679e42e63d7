# 715. `cluster up` fails after a retirement

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A partition of a local cluster is retired. The next `cluster up` on that folder fails.

**Cause.** It starts the retired partition's nodes too, which exit.

**Fix.** It leaves out the partitions that the catalogue's saved map has as retired.

**Test.** `stuck/cluster-up-fails-after-a-retirement`
