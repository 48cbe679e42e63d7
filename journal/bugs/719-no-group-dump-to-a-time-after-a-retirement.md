# 719. No group's dump to a time after a retirement

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A partition is retired under scheduled backups. `dump --from --group --at` a later time says that no backup has that time's commits.

**Cause.** It asks every place for its root at that time, the retired partition's too.

**Fix.** A place whose last backup shows it retired and empty is passed over for later times.

**Test.** `promise/no-group-dump-to-a-time-after-a-retirement`
