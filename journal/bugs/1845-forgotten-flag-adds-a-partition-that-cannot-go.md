# 1845. `add-partition` without `--groups` gives a pool a useless partition for good

Status: open
Found by: a trial as a new user

**Trigger.** In a cluster whose partitions are all pooled, run `cluster add-partition` and forget `--groups`.

**How it showed.** 2 of 2, and once by hand. It exits 0 with no warning. A rerun with the flag is refused, and so is `cluster retire`, though the partition is empty. By hand, `status` called the cluster healthy, no group moved there, and `cluster restore` gave it three machines. I found no command that removes it. Control: it can be retired.

**Cause.** Sure of the effect. `crates/cli/src/commands/cluster/add_partition.rs` takes `groups` from the flag alone, whatever the cluster has.

**Fix** (not tried). If every partition is pooled, refuse unless a flag asks for a plain one. Let `retire` take a plain partition that has never had a key.

**Elsewhere.** `cluster init` without the flag. By reading, `cluster grow` counts such a partition toward `--partitions`.

**Test.** `promise/forgotten-flag-adds-a-partition-that-cannot-go`, which is expected to fail.
