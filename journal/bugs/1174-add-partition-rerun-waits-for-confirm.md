# 1174. A rerun of `add-partition` waits for `cluster confirm`

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** The one node of a new partition was killed after it had its seat, and before the catalogue had its list. Reruns exited with 1 beside a healthy catalogue.

**Cause.** The node made its partition known before it was listed. Only a command's `Create` lets it list itself, and a rerun sends none to a partition that exists.

**Fix.** It is listed first. Until then the map has only the plan, so a rerun sends `Create` again. It still serves only after both.

**Test.** `a_rerun_finishes_a_lone_partition_whose_node_was_killed_before_it_was_listed`. Script: stuck/add-partition-rerun-waits-for-confirm

**Cost.** None.
