# 1342. An erased value stayed on a follower that had swapped addresses with another node

Status: fixed
Found by: a tester who did not write the code

**How it showed.** A group moved off a partition and was erased. Ten histories later its value was still in a follower's shard log there.

**Cause.** That of 1341: the follower's compaction went to the other node. By reading, a node of the same partition would have accepted it, and been counted twice.

**Fix.** That of 1341.

**Test.** Those of 1341. `secure/erase-misses-a-copy-after-nodes-swap-addresses` shows the fault on 0.5.0, and exits 0.

**Cost.** That of 1341.
