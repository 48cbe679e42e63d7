# 436. A bad inode on a file that holds no saved data keeps a lone node from starting

Status: fixed
Found by: the tester of the store's fixes
Last fix tried by: the tester of the store's fixes, who ran it

**How it showed.** With one bit flipped in the inode of `reserve`, `watermark`, `lock` or a log that a torn commit had started, `serve` exited and named the file. With `runs` or a log of shard 0, dumps failed. With the mark of a purge, the next purge did.

**Cause.** Such a file can be neither opened nor removed, and the store needs its name.

**Fix.** A bad inode is now recognised on `reserve`, `ballast` and `runs` too. The store warns and does without the first two for that run. Without `runs`, a run is kept apart as in bug 467, and observers and dumps go on as they do when it has a bad sector.

**Test.** `unreadable::a_store_opens_and_is_read_though_its_reserve_or_its_list_of_runs_has_a_bad_inode` in the simulator's `store` suite fails without the fix. On ext4 with a wrong byte in the inode, `apply --dir` had failed for `reserve` and `dump --dir` for `runs`, and both now work. `ballast` was not tried.

**What failed.** The others were weighed and not built. `lock` and `watermark` are where other processes, those of 0.2.0 too, look for the writer, so under a second name two writers could open one store. A torn commit's log
has the name that the next batch needs for that shard. A dump that went on without shard 0's log would give wrong ages for an error that may pass. Nothing is lost, and the error names the file.

**Cost.** With no reserve, a disk that another program fills can stop deletes.

**Since then.** Readers take a `watermark` with a bad inode for no node, so the store can be read and backed up. A dump needs shard 0's log only if that has a load.
A purge leaves an earlier mark that it cannot remove: `erasure::a_purge_goes_on_though_the_mark_of_the_last_has_a_bad_inode` fails without that.

A writer that finds a bad inode on `watermark` uses `second-watermark` from then on, and readers ask that one if nobody holds the first. `lock` still keeps a second writer out.
This was also run on ext4, with the inode's mode cleared. A torn or refused commit's log stays where it is, until an open can remove it. Commits to its shard are refused if they need its name, until another has taken that `seq`.
The tests are `a_store_opens_though_its_watermark_has_a_bad_inode` and `a_store_opens_though_the_log_of_a_torn_commit_has_a_bad_inode`.

**The lock.** A writer that finds a bad inode on `lock` makes `second-lock`, and every writer takes that from then on. One that has just locked the first looks for the second again, so an error that passes admits no two writers.
Earlier releases do not know it, and are kept out by the watermark and the new format. `a_store_opens_though_its_lock_has_a_bad_inode` was the expected failure, and `the_second_lock_keeps_writers_out_though_the_first_works_again` is new.
On ext4 with the inode's mode cleared, the store opened, ran under load and refused a second writer.

**What is left.** The refusal for a torn commit's log, above. It names the file, and other shards go on.
