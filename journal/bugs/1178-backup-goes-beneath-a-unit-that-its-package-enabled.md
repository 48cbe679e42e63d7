# 1178. Backup goes beneath a unit that its package enabled

Status: fixed
Found by: the tester of the record

**How it showed.** As 1137, with a unit that its package had enabled under `/usr/lib`.

**Cause.** Only the links under `/etc` were read.

**Fix.** So are those under `/usr/lib`, where systemd runs, unless the operator has masked or replaced the unit.

**Test.** `lose/backup-goes-beneath-a-unit-that-its-package-enabled`. It now also makes the folder that shows that systemd runs.

**Cost.** None.

**Wrong guesses.** To count such links always would refuse `/tmp` in a container whose image enables `tmp.mount`.

**What is left.** A first backup cannot know of a packaged unit that is not enabled, and that only another unit pulls in.
