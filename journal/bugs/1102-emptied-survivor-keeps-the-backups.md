# 1102. An emptied survivor's recovery keeps the backups

Status: open
Found by: the tester of the fixes of recoveries

**How it showed.** As 1063, but the survivor was emptied and filled again at its address. Three healthy members made no backup, and `restore` gave the survivor's older root.

**Cause.** Only its leader's replacement showed a recovery to be abandoned.

**Tried and taken back.** A node that served in an earlier era than a recovery that it had led, and that gained no node, took the place over itself. But a finished recovery whose nodes were refilled looks the same.
Old snapshots of those machines then took the backups in silence, where this bug at least warns. A fix must prove that the recovery never had a second voter.

Expected to fail: lose/emptied-survivor-keeps-the-backups
