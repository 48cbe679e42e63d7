# 1141. A restore that lost a machine cannot be ended, and makes no backups

Status: fixed
Found by: the tester of the last fixes of backups

**How it showed.** A restore lost a machine, and that partition was recreated. The others never backed up.

**Cause.** They waited for the restore's catalogue, which no rerun could make any more.

**Fix.** Once a partition has been recreated, they wait for none.

**Test.** Script in CI: stuck/restore-that-lost-a-machine-never-backs-up

**Cost.** None.
