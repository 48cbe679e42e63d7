# 1090. After a plain `cluster restore`, a group that had just moved never delivers its letters

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A group sent a letter and was moved. The cluster was restored from backups in which the source had the seal, and the target nothing. The debit was there, and the credit never came.

**Cause.** A leader remembered which deeds it had searched for letters by their copy and tenure. One verdict can give a copy two deeds, and the second was never searched.

**Fix.** It goes by the deed's own key. Expiry and compaction, which also remember work by copy, do cover all of one.

**Test.** `lose/restored-groups-letter-never-arrives`.

**Cost.** None. Letters that were left so go once a leader has the fix.
