# 243. A restart still clears damage to history from the status

Status: open
Found by: the tester of the disk's and observers' fixes

**How it showed.** A damaged segment that a feed had met was gone from `status` after a restart.

**Cause.** The fix of bug 162 notes only shards' files. No fix was tried, for want of time: segments need noting, and a check by `history::check_segment`.

Known issue: after a restart, `status` does not name a damaged segment of history until a feed meets it again. `verify` does.

Expected to fail: promise/restart-forgets-damaged-history
