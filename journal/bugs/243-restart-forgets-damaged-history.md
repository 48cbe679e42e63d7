# 243. A restart still cleared damage to history from the status

Status: fixed
Found by: the tester of the disk's and observers' fixes

**How it showed.** A damaged segment that a feed had met was gone from `status` after a restart.

**Cause.** The fix of bug 162 noted only shards' files.

**Fix.** Segments are noted too. An open checks such a segment again, and that the next one goes on from it. A search that misses a record names
only the folder, so after that it checks every segment.

**Test.** `damage::a_restart_forgets_damage_to_history_only_once_it_is_whole_again` finds no damage after the restart without the fix.
`promise/restart-forgets-damaged-history` holds.

**What failed.** Noting only segments missed a damaged header, which gives the error that names the folder.

**Cost.** Those reads, in the background, at each open while the damage lasts.
