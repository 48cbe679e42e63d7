# 472. History outlasts its age in the segment of a root that is not returned

Status: open
Found by: a reading of the fixed entries

**How it showed.** In the simulator. A store with a history of one minute crashed after three commits, and had none after its restart. Three minutes later history still had all three.

**Cause.** History ends at the manifest, a segment at a time, and no manifest passes the last returned root. The same holds after an expiry or a caller's hang-up.

**What failed.** Nothing was built, since each way breaks something else. A manifest past that root would show it to the observers of 0.2.0, which take a manifest as proof of a return. A commit of the node's own would
break promise 3. Blanking the returned records at the head of the segment would leave the last one all the same, and every release finds records by a segment's first header.

Known issue: after a crash, an expiry or a caller's hang-up, history keeps its last segment past the age of `--history` until the next commit, which may be an empty one. To erase a value by a set time, use `compact --purge`.

Expected to fail: testing/sim/tests/store/unreturned.rs::history_expires_in_the_segment_of_a_root_that_is_not_returned
