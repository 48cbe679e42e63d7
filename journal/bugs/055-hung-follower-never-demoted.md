# 55. A follower whose disk hung was never demoted

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** One restart of the leader then stopped the partition, which waited for the hung node's vote.

**Cause.** A voter counted as present while it answered heartbeats, which need no disk.

**Fix.** One that has acknowledged none of its entries for 10 s is away too.

**Test.** `progress::a_follower_whose_disk_hangs_says_so_and_is_demoted`: without the fix it stayed a voter. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** A disk that takes over 10 s for a sync is demoted and promoted in turn.
