# 1201. A place that was moved away and back forks a sound store (a regression of 1113, cd331195)

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** A lone node's backups were named by another path for a while, and then by the first again. After a purge, the sound store forked its place.

**Cause.** The fix of 1113 kept a note for each spelling of a place. The first stood still meanwhile, and so looked like a rollback.

**Fix.** A directory has one note, which names its place. A note of another name proves nothing.

**Test.** `stuck/place-that-was-moved-back-forks-a-sound-store`.

**Cost.** None.
