# 1046. A copy in place goes unnoticed if commits come meanwhile (the rest of 986; narrow)

Status: open
Found by: the tester of the last record

**Promise.** As 986: the node stops saying saved, or keeps what it then calls saved.
**Trigger.** A tool compares an old copy with the live store, more commits are saved, and it then writes only the blocks that differed.
**Seen.** 3 of 3: 20 commits are called saved after the copy has ended; after a kill the store does not open, and none can be read. Control holds 3 of 3. The script plays the tool. **Real local `rsync -a --inplace` (whole file, delta, `--checksum`, `--bwlimit`) under load did not show it: nothing was saved afterward in 19 of 19.**
**Cause.** `Witnesses::check` reads only the last saved record, which by then lies beyond the hole.

Expected to fail: lose/copy-in-place-under-load-goes-unnoticed
