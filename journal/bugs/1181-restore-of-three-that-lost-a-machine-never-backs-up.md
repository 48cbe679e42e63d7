# 1181. Restore of three that lost a machine never backs up

Status: fixed
Found by: the tester of the record

**How it showed.** As 1141, with a third partition that the restore had not yet created. Partition 0 saved commits and made no backup, and the rerun that `cluster status` advised was refused.

**Cause.** That fix stopped waiting only for the catalogue.

**Fix.** A restore that can no longer be resumed holds back no backup.

**Test.** `stuck/restore-of-three-that-lost-a-machine-never-backs-up`.

**Cost.** None.
