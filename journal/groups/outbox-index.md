# The index of outboxes

In 0.6.0 an outbox was found only by seeking through every group, and a leader held every one that it knew of in memory. Six bugs came from that.

| The question | Without an answer |
|---|---|
| Who has letters for this group? | `erase` walked all groups, and failed at five million (1773) |
| Which letters wait? | A new leader gave each kept outbox a round first (1778) |
| Where will I find this one again? | A leader could forget none (1869), or walked without end (1774) |

Bugs 1870 and 1872 were lists and buffers that grew with the letters.

A copy's first shard now has an entry for each waiting outbox and one for each that keeps letters, both in order of their receivers. [The format](../../docs/reference/format.md#the-index-of-outboxes-and-rules) has them.

## The options

Only the chosen one was built. The others fell on paper.

| Option | Why not |
|---|---|
| An index in each copy's memory | A restart of all copies would walk again |
| Entries among the groups' own keys, which move by themselves | A range may be split at any position, so no place there is shared by many groups |
| Entries with no names, as timers' hints are | Each would cost a walk of its sender's outboxes, and a channel has 100,000 |
| Finding an erased group's senders by its marks | A receiver that has gone back has lost those, and a first letter has none yet |
| An entry for each letter | Its delete could not race a new letter, but a move would have to make one for each |
| A range delete by version to end an entry | A busy outbox would leave one such delete for each round |
| Having the order stage keep it, as for timers | The store would have to read a courier's records, on the path of every commit |

**A post puts the waiting entry blindly, and a round deletes it only at the version that it read first.** If that fails, the round saves its record alone.
A commit with `skip_unchanged` would have left the put out, and a round could then have deleted the entry of a letter that it never saw. Such a commit adds to the entry instead.

**Entries have names, so they must go with their senders.** They are not in the senders' order, so no range delete can take them when part of a copy is dropped. The leader deletes those afterward, and a purge does so first.
To delete them before the drop would have been simpler, but a sealed part may still be revived.

**A mover makes entries from its pages, and takes the rest from the feed.** They get the target's versions, since the two ways could otherwise bring one key's versions out of order.

**A copy of 0.6.0 is listed by its leader** once the level has risen, in one walk for outboxes and one for each other kind. It first waits for the commits that were placed under the old level.

**Groups with rules, loads or named marks** have one more entry, with no name. Each new leader had walked all groups for those too.

## Who goes next

Each receiving partition has five queues that take turns: small commits' news, wide ones', what a search found, kept ones, and those that failed. A full queue forgets its oldest and notes only where its receiver lies.
Since the index is in that order, a search can pass over a silent partition with one seek.

To park a partition after some failures in a row was the first plan. But a damaged shard or a full disk fails some letters and not others, and those would have stopped the rest.
So only a failed survey parks it. Other failures are tried again at a fixed rate.

## Cost

Two partitions of three copies shared four cores of a crowded machine. The old and the new build ran side by side, once for each row of builds, so differences under a quarter mean little. The CPU is that of all three copies, for one letter.

| 100,000 letters | Before | With the index | And small rounds read at once |
|---|---|---|---|
| From one group to another | 40,300 and 33,800 a second, 43 and 44 µs | 38,500, 49 µs | 36,600, 45 µs |
| Between all pairs of 30 | 57,300 and 39,600, 37 and 40 µs | 51,700, 48 µs | 49,600, 46 µs |
| Each between another pair | 5,800 and 6,100, 360 and 297 µs | 6,200, 407 µs | 13,300, 152 µs |

A commit with no letter and no rule does no new work. A letter has one more put, which counts toward its commit's limits. A leader with 100,000 kept outboxes had about 105 MiB, against 86 when bug 1870 was found.

**The last column was a surprise.** Each round took room for the largest letter before it read any, so only ten read at a time, and each ten paid for a barrier. A round now first tries 32 KiB from memory.

## At size

`testing/stress/many_groups.py --groups 5000000` ran on 12 cores that others used too, at a load average near 75, with its stores in memory and `--memory 512MiB`. A million groups had timers, a million kept a letter, and 4,000 were held.

| | First run | Second run | At most |
|---|---|---|---|
| After a failover: 2,400 groups read, and a new letter arrives | 0.06 s, 0.02 s | 0.18 s, 0.03 s | 2 s |
| The same after a restart of all copies | 0.13 s, 0.03 s | 0.17 s, 0.02 s | 2 s |
| The same after each of 13 moves, of a million groups in all | 0.04 s, 0.04 s | 0.03 s, 0.05 s | 2 s |
| `erase` of one user | 0.59 s | 0.50 s | 1 s |
| Against a thousand groups | **Missed:** 5.3 times | **Missed:** 4.0 times | 2 times |
| An idle leader, from 10 s after the last write | **Missed:** 0.156 cores | 0.029 | 0.05 |
| The same from 40 s after | | 0.028 | 0.05 |
| An idle leader, 10 s after a failover | 0.048 | 0.047 | 0.05 |
| With 100,000 letters for a dead partition, from 10 s after | **Missed:** 0.117 | 0.037 | 0.05 |
| The same from 40 s after | | 0.021 | 0.05 |
| Others' p99 meanwhile | **Missed:** 2.04 times 2.3 ms | 1.53 times 1.7 ms | 2 times |
| The highest peak of any node | 616 MiB | 626 MiB | 640 MiB |

The second run had the last column's change, and nothing else that should matter here. So the p99's difference is noise, and that row is not settled.

**The idle leader's first miss was blamed on the review of kept letters, and then on the scrub.** A profile at two million groups showed the store's own flushes. In the second run they took 0.16 cores for the first 10 s, and had then ended.
The second run judged only the fifth spell of 10 s. The benchmark now judges the worst after the first, and has not been run so. About 0.02 cores of what is left are on the thread that reviews kept letters.

**The erasure's miss is bug 2001.** The memory's margin is thin, and its peak came while the million letters were delivered, which took 116 s.

## What is left

- Each kept outbox still takes a round to be released, 5 to 15 minutes after its letter. The runs ended before that, so their idle leaders had not begun it.
- Two walks of all groups remain. The daily sweep of stubs now takes a sixty-fourth of a core. A pool's rule still goes lane by lane in a range that has a hold.
- The benchmark has no rule, and none of its timers falls due.
