# 1845. `add-partition` without `--groups` gives a pool a useless partition for good

Status: fixed
Found by: a trial as a new user

**Trigger.** In a cluster whose partitions are all pooled, run `cluster add-partition` and forget `--groups`.

**How it showed.** 2 of 2, and once by hand. It exits 0 with no warning. A rerun with the flag is refused, and so is `cluster retire`, though the partition is empty. By hand, `status` called the cluster healthy, no group moved there, and `cluster restore` gave it three machines. I found no command that removes it. Control: it can be retired.

**Cause.** The command took the kind of the new store from the flag alone.

**Fix.** If every partition that answers holds groups, a blank new partition needs `--groups` or `--plain`. Nothing is changed before that refusal.

**Test.** `promise/forgotten-flag-adds-a-partition-that-cannot-go`.

**Cost.** A script that adds a plain partition to a pool needs `--plain`. A plain partition still cannot be retired, and `--recreate` still goes by the flag.
