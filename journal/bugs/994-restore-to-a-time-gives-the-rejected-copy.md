# 994. `restore --at` gives the rejected copy of a settled fork

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A partition was recreated from `fork-1`, backed itself up, and then took the place over. `restore --at` gave the rejected copy's value.

**Cause.** A later line counted as a rival only if its first backup had settled the fork.

**Fix.** It counts if any backup from its first on settled a fork whose branch is of the epoch found.

**Test.** `a_time_gives_no_rejected_root_though_the_take_over_came_later_in_its_line`.

**Cost.** Such a restore reads one record of the branch.
