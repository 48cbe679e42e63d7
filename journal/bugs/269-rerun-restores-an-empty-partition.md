# 269. A rerun of `cluster restore` started a backed-up partition empty

Status: fixed
Found by: the tester of the backups' later fixes

**How it showed.** The restoring node seated one peer and lost its disk. The rerun founded an empty store on it, which served, and became the newest
backup.

**Cause.** With no founder left among the nodes, the first was taken, though another already had a seat.

**Fix.** `init` and `cluster restore` refuse a planned partition that has a seated node and no founder, and say to empty all its directories.

**Test.** `a_partition_whose_founder_lost_its_disk_is_not_founded_again` in `crates/cli/src/admin/create.rs` failed without the fix.
`lose/rerun-restores-an-empty-partition` holds, in one run.

**What failed.** Nothing was tried before this.

**Cost.** An interrupted `init` of an empty partition whose founder lost its disk needs the other two emptied as well.
