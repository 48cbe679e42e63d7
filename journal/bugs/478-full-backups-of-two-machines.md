# 478. On a network file system, a `--full` backup that ran out of room removed another machine's packs

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** Two `bindfs` mounts of one small volume stood for two machines. Like NFS, they pass on the locks of plain files and not those of directories. One backup was held as it
linked its record, and the other filled the volume. The first exited 0, and its restore failed for a missing pack. Through one mount it restored.

**Cause.** The fix for 287 locks a directory.

**Fix.** The lock is on a byte of a plain file, `full.lock` in the place. Network file systems pass that kind on, and it also meets the locks of the server's own processes.

**Test.** `room_is_not_given_back_while_a_full_backup_runs_on_another_machine` loses its pack without the fix. The case above held five times of five. No real NFS was at hand.

**Cost.** One empty file. The manual now names what this assumes: a mount that is told to keep locks to itself, as by `nolock`, does not keep machines apart.
