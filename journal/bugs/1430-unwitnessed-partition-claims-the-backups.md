# 1430. A partition that is then founded anew keeps the backups from its successor

Status: fixed
Found by: the storms of the cluster's control

**How it showed.** `cluster init` was interrupted once partition 0 ran. Its nodes restarted without their volumes, and the rerun rightly founded the cluster anew, since no commit had been taken (914).
Partition 0 then never made a backup, and `cluster restore` refused the destination as "of two clusters". `cluster status` warned of it.

**Cause.** The first partition 0 had backed its empty store up, and so claimed the place.

**Fix.** A partition leaves its place alone until it is witnessed, which is also when it takes its first commit.

**Test.** `backups::a_partition_that_may_be_founded_anew_claims_no_place`, and the storms, in which it failed three seeds of 33.

**Cost.** None.
