# 379. A checkpoint could hide a refused commit's bytes from recovery

Status: fixed
Found by: the store's storms, in seeds 57541 and 86681 of 100,000. It was not shown on the real programs

**How it showed.** After a failing disk, a kill and a power loss, a shard's log held bytes of a refused commit, in a stretch that nothing reads. It is bug 79 by another way in.

**Cause.** The rollback could not note its cut, so it left it for later. A checkpoint then took those bytes off as padding, and died before its sync. The next open saw
neither the bytes nor a note, and did not sync the log.

**Fix.** A checkpoint leaves a log's length alone while a rollback still owes it a cut.

**Test.** `windows::a_checkpoint_does_not_cut_off_a_refused_commit_as_padding`, in which the bytes come back without the fix. Both seeds pass. No tester has tried this fix.

**What failed.** The test first failed the record's write. With no note to be had, that commit got no answer.

The tester of the core then read a second way in: the rollback ended all its shards' logs first, and noted each debt only as it came to that cut. It now notes them all before it ends any.
`padding::nor_does_a_checkpoint_that_overtakes_the_rollback` holds a rollback on real threads while a checkpoint passes it, and the bytes came back without this.

**Cost.** One more short lock for each log that a checkpoint syncs. Not measured.
