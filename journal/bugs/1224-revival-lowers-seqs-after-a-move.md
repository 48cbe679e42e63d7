# 1224. A recreation takes a group's `seq`s and append numbers backward, after another group moved in

Status: open
Found by: the tester of the core

**Promise.** P177: a revived range's "`seq`s leap by over 2^36". P99, and `groups/src/lib.rs`: "A group's `seq`s rise across moves and recoveries."

**Trigger.** One group has an imported key whose number is between about 1.4 × 10^11 and 10^12. It moves to partition 1, which is then lost before its next backup, and recreated from its last.

**Seen.** 2 of 2 on fd5f8b51, three copies. A *neighbour* in partition 1 appended `m/…500000000003`, and after the recreation `m/…132304872119`. A reader that asks for messages after its last key never sees a new one. With the number 5,000 it holds.

**Cause.** `Mover::pass_counts` takes the target's `seq` past `highest_count`, which goes up to 10^12 (`tree/numbers.rs`). `Pool::leap` adds only 2^36 to 2^37 to what survives. `SMALL_COUNTS` guards the append path against just this, and the move has no such guard.

**Built, and undone.** Every revival leapt past 10^12. Moves then took the store's own numbers for times, and appends reused keys (1255). That needs no imported number, so it was the worse bug.
To try: tell counts from times by their distance from the pool's last revival.

Known issue: if you have imported keys with numbers between 2^36 and 10^12, the recreation of a partition that their group has just moved to can take its groups' `seq`s and appended keys backward.

Expected to fail: wrong/revival-lowers-seqs-after-a-move
