# 1040. Running node trusts a root that has expired

Status: fixed
Found by: the tester of the fixes of leases and the store

**How it showed.** A running node went on trusting its only root after that had expired.

**Cause.** The fix of bug 1010 made a new set of the same files. With no root left that failed, so the old set stayed.

**Fix.** Files that are in use then make a set that trusts nobody.

**Test.** Its script, which CI runs.

**Cost.** None.
