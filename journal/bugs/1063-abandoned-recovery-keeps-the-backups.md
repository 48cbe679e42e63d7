# 1063. An abandoned recovery keeps the partition's backups

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A lagging node was forced on, made a backup and died. The other two went on, and replaced it. They made no backup again, and `restore` gave the survivor's older root. The fixes of 1020 and 1021 left this.

**Cause.** A place orders its owners by epoch, and the abandoned recovery's is the higher. The members' maps had never heard of it.

**Fix.** The place's lease holds its holder's map. If a merge with that shows its recovery to be abandoned, the partition's leader takes the place over, as `--take-over` does.
The lease keeps that map until the backup is made, so a take-over that is interrupted begins again.

**Test.** Script in CI: lose/abandoned-recovery-keeps-the-backups

**Cost.** The backups start a new line. Until the survivor is replaced, nothing says which history is meant, so the place stays its own and `cluster status` warns. So it does after a survivor's backup by hand, which writes no lease.
