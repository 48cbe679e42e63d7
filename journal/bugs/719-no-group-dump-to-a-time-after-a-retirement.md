# 719. No group's dump to a time after a retirement

Status: open
Found by: a tester who did not write the code

**How it shows.** A partition is retired under scheduled backups. `dump --from --group --at` a later time says that no backup has that time's commits.

**Cause.** It asks every place for its root at that time, the retired partition's too.

Expected to fail: promise/no-group-dump-to-a-time-after-a-retirement
