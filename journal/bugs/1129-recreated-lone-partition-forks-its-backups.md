# 1129. A lone partition that is recreated on a new disk forks its backups

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** A lone partition that was recreated on a new disk forked its backups.

**Cause.** The fix of [1086](1086-nameless-clone-passes-for-the-backups-owner.md) doubted other hardware in a later epoch too.

**Fix.** It doubts only within one epoch, which is all that a clone can share.

**Test.** Script in CI: promise/recreated-lone-partition-forks-its-backups

**Cost.** None.
