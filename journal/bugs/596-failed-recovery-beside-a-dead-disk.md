# 596. A forced recovery beside a dead disk failed, and stranded the partition

Status: fixed
Found by: the tester of the fix for [565](565-restart-beside-a-silently-dead-disk.md)

**How it showed.** One node was down, and another's disk was dead. `cluster force-recover` exited 1 with "electing a leader", twice. When the missing node came back, the two sound ones got no leader.

**Cause.** Whoever answered counted as a survivor. An unwritten vote needs two written ones beside it, so the bid could never win. But it had moved the term to a new era, in which no old log may lead.

**Fix.** When a survivor's vote is unwritten, the recovery begins again without it. That node becomes a learner, as a missing one does. No more is lost by that: a recovery is still refused while a node with more of the log answers.

| Option | Verdict |
|---|---|
| Have a hello say that its node only votes, then refuse or leave that node out | Not built: the recovery's own term may be the first write that the disk fails, and by then the era has moved |
| Go by the vote | Chosen. It covers that case and a hung disk too, with no new message |

**Test.** `dead_disks::a_forced_recovery_goes_on_without_it` has a stopped file system, unseen write failures and a hang. It fails without the fix, as does `stuck/failed-recovery-beside-a-dead-disk`.

**Cost.** A survivor that takes 5 s to write the term has no vote until it has caught up.
