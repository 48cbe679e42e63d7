# 1224. A recreation takes a group's `seq`s and append numbers backward, after another group moved in

Status: fixed
Found by: the tester of the core

**Promise.** P177: a revived range's "`seq`s leap by over 2^36". P99, and `groups/src/lib.rs`: "A group's `seq`s rise across moves and recoveries."

**How it showed.** One group had an imported key whose number was between about 1.4 × 10^11 and 10^12. It moved to partition 1, which was then lost before its next backup, and recreated from its last.
A *neighbour* there had appended `m/…500000000003`, and after the recreation got `m/…132304872119`. A reader that asked for messages after its last key never saw a new one.

**Cause.** The move took its target's `seq` past the imported number, since it had no other way to carry that. A revival adds only 2^36 to 2^37 to the `seq`s that survive.

**Fix.** A caller's number changes no `seq`: a move carries the [numbers](../commits/numbers.md) themselves. A revival now also shifts them, since a prefix that was ahead of the leap used its lost appends' numbers again.

**Built earlier, and undone.** Every revival leapt past 10^12. Moves then took the store's own numbers for times, and appends reused keys (1255).

**Test.** `no_appended_key_repeats_or_falls_however_many_prefixes_were_imported` checks each `seq` and each key through restores.
`numbers_last_through_an_expiry_a_move_and_two_revivals_from_one_backup` forces the second revival. Script in CI: wrong/revival-lowers-seqs-after-a-move

**Cost.** A revival asks its store once more for each range, which loads that range's logs. Where a prefix is ahead, it adds one delete for the shard, and that prefix skips over 2^32 numbers.
