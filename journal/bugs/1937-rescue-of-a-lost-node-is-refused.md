# 1937. The rescue of a lost node's group is refused

Status: fixed
Found by: a rerun of every script on the merged fixes

**How it showed.** The manual's `dump --group --durable --in-flight keep` of a lost node failed, since no node ran there.

**Cause.** The fixes of 1709 and 1750 had not met. No release had it.

**Fix.** `--durable` with one group asks for what that directory has, and so passes the check of 1750.

**Test.** `lose/dump-of-a-lost-node-lacks-its-last-saved-commits`, which is now in CI.

**Cost.** None.
