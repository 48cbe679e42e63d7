# 472. History outlasts its age in the segment of a root that is not returned

Status: fixed
Found by: a reading of the fixed entries

**How it showed.** In the simulator. A store with a history of one minute crashed after three commits, and had none after its restart. Three minutes later history still had all three.
On the real programs, with `--history 4s`, the feed gave a deleted value a minute after a crash, and `get --dir` gave an expired one.

**Cause.** History ends at the manifest, a segment at a time, and no manifest passes the last returned root. The same holds after an expiry or a caller's hang-up.

**Fix.** [A checkpoint now passes a root that was not returned](../commits/unreturned.md). The last returned root stays readable only as long as history.

**Test.** `unreturned::history_expires_in_the_segment_of_a_root_that_is_not_returned` and six tests in `unreturned::kept` fail without the fix.
`promise/deleted-value-outlives-history` and `promise/expired-value-stays-readable` hold.

**Cost.** A stale observer's reads are refused once that history has passed.
