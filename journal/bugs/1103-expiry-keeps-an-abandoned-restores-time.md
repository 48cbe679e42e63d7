# 1103. An expiry makes an abandoned restore's time the newest backup (1066 by another way)

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** As [1066](1066-restarted-restore-keeps-an-abandoned-time.md), on a plain cluster with a retention rule.

**Cause.** That fix let a plain partition back up once it had a new commit, and an expiry is one.

**Fix.** That exception is gone.

**Test.** Script in CI: lose/expiry-keeps-an-abandoned-restores-time

**Cost.** What callers save in a half-restored plain cluster has no backup until the restore ends.
