# 1167. A group's read that meets damage is not passed on

Status: fixed
Found by: the list of admitted faults

**How it showed.** One node was down, and each of the others had a bad block in another shard. One group's reads timed out, though the follower had its keys (P74).
A single damaged leader hides this, since it hands over.

**Cause.** By then the node has only stored keys, which no other copy takes. It answered *unavailable*, and clients went back to the leader.

**Fix.** It turns them back into the group, its lanes and the caller's keys, and asks the other copies under the same tenure.

**What failed.** The first test passed without the fix, since it read before both copies knew of their damage.
The next garbled only a table's first block, and in about one loaded run of five no read met it, probably since it was cached. It now garbles and reads many. That form failed once in 220 runs, 20 at a time, and the message was not kept.

**Test.** `another_copy_answers_a_groups_read_that_meets_damage`.

**Cost.** None for a read that meets no damage. A dump that discovers damage still fails, and names it.
