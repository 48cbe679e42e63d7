# The index of timers

In 0.6.0 a timer was one key under its deadline, in its group's first shard. Eight bugs came from what that could not answer.

| The question | Without an answer |
|---|---|
| Which timer is this key's? | No delete could end one (1703). No condition could see a deadline (1724). A read waited for its whole group (1738, 1836), and failed with that shard (1643) |
| Which groups are due soon? | Every node walked all groups (1772), and kept each in memory (1820) |

The timer stays as it was, and two kinds of key are added: a *mark* in its key's shard, and a *hint* by deadline. [The format](../../docs/reference/format.md#the-index-of-timers) has both.

## The options

Only the chosen one was built. The others fell on paper.

| Option | Why not |
|---|---|
| The deadline in the value's own record | It changes tables, logs and roots. An edit must still read the old one |
| Marks in key order, with each delete mirrored on them | A rule and `before_seq` delete by version, and a mark's version is not its key's. So an edited key would lose its timer, or a deleted one keep it |
| A queue in each lane's shard, and no marks | One commit's keys in several lanes would no longer go together, and still no key would find its timer |
| Marks and hints alone, with no queue | Hints would need keys' names, which an erasure cannot find. And two whole systems would run side by side until the level rose |
| Hints for each second | A new timer could race the hint's delete. One for each commit and time is final once it is saved |
| Parking a commit until its late timer has run | It holds up its stream, and so other groups, for a whole flood |

**A mark counts only while its key is there.** So a range delete or a rule does nothing about timers, and the next write of a marked key looks whether that is absent. This one rule covers every kind of delete.

**The order stage adds these keys,** since only it sees the deadline and the key's state. So callers, couriers and `load` need no code for them, and one place knows the level.
An old timer is adopted by putting it again. A record for each copy says when all have been, and a move carries that only if its source had it from the start.

**A commit that meets a due key** has that key's expiry ordered just before it, as a commit of its own. Feeds and holds then see what they always did.

## Cost

A lone pooled node on four cores took 100,000 chat commits from `apply`, each an append, a put and an `add`. Bulk commits had 500 puts. The builds ran side by side on a crowded machine, with a load average of 70 to 340, so differences under about 15% mean little.
The figures are the node's CPU in µs, for a commit or for a bulk key.

| Load | 0.6.0 | One flag a shard | Flags by class | And no allocation |
|---|---|---|---|---|
| No timer in the partition | 9.5 to 14.5 | 9.4, 9.4 | 13.3, 10.2, 9.7 | 12.5, 10.7, 13.9 |
| The clock runs, but no timer in these shards | 8.8 to 12.0 | 10.6, 9.7 | 12.3, 9.9, 10.5 | 11.7, 11.8, 11.3 |
| No timer, in lanes whose messages have them | 9.1 to 14.3 | 13.5, 12.0 | 11.6, 11.0, 12.4 | 15.5, 12.6, 13.3 |
| Bulk puts in those lanes | 1.5 to 2.1 | 4.6, 5.2 | 1.8, 1.8, 2.1 | 2.6, 2.2, 2.2 |
| A timer on each message | 12.5 to 18.2 | 22.2, 22.9 | 23.5, 21.2, 23.2 | 32.4, 25.2, 28.8 |

Beside the last column, 0.6.0 took 11.9, 11.4 and 14.5 for the first row, and 11.4, 11.1 and 12.0 for the second. So those show no cost. The fourth row shows about 0.4 µs a key.

The first guess was that one look-up a put would not show. It made bulk puts three times as dear in any shard that had a timer. A flag for each class of keys, by lane and by whether they end in a number, took most of that away. A flag for each lane was weighed, but would keep a group's name after its last key.

**A commit that sets a timer takes nearly twice the CPU,** in this heavily batched setting. It writes three keys for one.

**A flood was three times as slow,** until [bug 1906](../bugs/1906-flood-of-timers-is-slower-than-in-the-last-release.md) was traced. 300,000 timers of one group were gone after 9.5 and 10.0 s, against 3.6 and 2.9. The profile is flat, and has look-ups in tables and in the key cache at its top. So the timers' own conditions may now be cold, since marks bring the flush forward.
The guess that it was the order stage's scan for a spent hint was wrong: with the timekeeper deleting those, it took 10.8 and 10.0 s. That change was dropped. One condition for each commit's timers is no longer enough, since a delete can end any one. But during a flood, reads and commits of the group's other keys now go on.

## The upgrade

A pool of two partitions with three copies got 7,500 timers from 0.6.0, some of them two for a key. It was upgraded node by node, with more timers, two moves and two steps back on the way. Timers ran out under both releases. After the rise, deletes ended the old timers, and a third move kept them. That was one run by hand.
`the_timers_of_the_last_release_keep_their_form_until_the_level_rises_and_are_then_adopted` has the same steps in one store.
