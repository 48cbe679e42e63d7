# 1043. Catalogue can never be backed up fresh

Status: open
Found by: the tester of the fixes of leases

**Promise.** observers.md: send an empty commit "before each `backup --dir` of a pool's partition or of the catalogue".
**Trigger.** Plain use of a healthy pool.
**Seen.** `apply --partition catalogue` is a usage error, and by number the catalogue "takes no caller's commits". So its observers stay stale, and `backup --dir` fails with advice that cannot be followed.
**Cause.** 935 (940b9d26) made all the catalogue's commits `commit_own`, so nothing can return a root there.

Expected to fail: promise/catalogue-can-never-be-backed-up-fresh
