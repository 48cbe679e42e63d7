# 1102. An emptied survivor's recovery keeps the backups

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** As 1063, but the survivor was emptied and filled again at its address. Three healthy members made no backup, and `restore` gave the survivor's older root.

**Cause.** Only its leader's replacement showed a recovery to be abandoned.

**Fix.** That node knows it too. If it serves in an earlier era than a recovery that it led, and that gained no node, it takes the place over itself.

**Test.** Script in CI: lose/emptied-survivor-keeps-the-backups

**Cost.** As 1063.
