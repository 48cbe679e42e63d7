# 2013. A dump to a time gave the ages of a later moment

Status: fixed
Found by: CI, in `testing/tenants`

**How it showed.** "An age never gains" failed 30 times.

**Cause.** The fix of [1844](1844-dump-to-a-time-has-the-last-backups-ages.md) took the ages of the backup that covers the moment, and left them as they were at that backup. It was not released.

**Fix.** The dump takes off the time from the moment to that backup. A wrong clock can only make that too much or nothing, so no age passes what the key has really reached.

**Test.** `testing/tenants`.

**Cost.** None.
