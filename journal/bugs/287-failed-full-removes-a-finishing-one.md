# 287. A `--full` backup that ran out of room removed the packs of another

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The other was writing its record. It exited 0, and could not be restored.

**Cause.** The fix for 254 removed the packs of every unfinished full backup.

**Fix.** A full backup holds a shared lock on the place's folder, and room is given back only under the exclusive one. So the last
to fail does it.

**Test.** `room_is_not_given_back_while_another_full_backup_runs`. Without the lock a pack goes. The tester's script exits 0.

**What failed.** To remove only one's own packs would not do, since full backups use each other's.

**Cost.** A network file system keeps a folder's locks to one machine, so the lock has since moved to a file: see 478.
