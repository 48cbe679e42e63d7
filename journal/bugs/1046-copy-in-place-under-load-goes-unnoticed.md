# 1046. A copy in place goes unnoticed if commits come meanwhile

Status: fixed
Found by: the tester of the last record

**How it showed.** A tool compared an old copy with the live store, more commits were saved, and it then wrote only the blocks that had differed. Twenty commits were called saved after that, and the store then did not open.

**Cause.** The first fix of 986 read back only the last saved record, which by then lay beyond the hole.

**Fix.** inotify now also reports writes to the commit log. Those that come outside the store's own calls on that segment are another program's. Before the next sync counts, the store walks that segment's records. A blank or stale sector in them, or a break in their chain, stops it. With no inotify, the files' times stand in.

**Test.** In `crates/store/tests/directory.rs`: `nothing_is_saved_after_an_older_commit_log_is_written_over_it_in_place` and the two after it. `lose/copy-in-place-under-load-goes-unnoticed` holds.

**Cost.** Three reads of the inotify queue for each batch, in place of one read of the log. Not timed.

**Wrong guess.** That inotify is of no use because it cannot say who wrote. A report only starts a check, so a wrong one costs only time. A write that hides in one of the store's own is reported again when its program closes the file.

**Not built.** Stopping on any foreign write. A forked child can close the store's own handle late, and that looks the same.

**What is left.** Commits that the copy itself writes over are gone. With no inotify, the times could miss a copy: see 1127.
