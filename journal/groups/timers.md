# Timers

A timer is a key of its group, `!xDEADLINE-SEQ-PLACE`, so it moves, is backed up and is erased with the group. [The manual](../../docs/building/timers.md) has what users are promised. [The index](timer-index.md) has since replaced the walk and the wait of a whole group.

## The clock

The plan was that a new leader goes on from the last batch's time plus that commit's age. That failed in three ways.

- Ages are exact only to a second or 2%, and reads must be right within 100 ms.
- On a quiet partition the copies' clocks drift apart without bound, so a follower's reads would wait for a delete that its leader does not yet owe.
- The highest reading over all batches is early once a copy with a fast clock has stopped leading.

So each batch has the clock's reading, and a copy follows the last one, back too. Heartbeats carry readings, which costs no write.
`time::` in the cluster simulation then found that a node that was elected straight after a reboot lost all the quiet time, 59.5 s there. So a voter now answers a candidate with its reading.

The clock starts with a partition's first timer. Until then batches keep the form that 0.5.0 reads, and a commit pays one branch.

## Blanks

A deadline, a `seq` and an appended key are known only when a commit is ordered. `Op::PutWith` is a put with *blanks* that resolve fills, and the store knows no more of groups than that.
The gateway's idempotency keys use the same step. Legal holds could, with a blank for a key's old value.

## Late reads

The plan had each read look at its group's first timer, through a cache. Instead every copy keeps an *agenda* of each group's first deadline, which batches feed. A read then costs one atomic load where there is no timer,
and one reading of the clock where none is late. A read that must wait gives up its turn first, so it holds up no other group.

An expiry depends on each of its timers being present, since an erasure or an earlier leader may have ended one. Groups take turns of 32 and then 256 timers.

One timer for each key costs more bytes than one for each commit, but it keeps every operation's place in its commit, which errors and appended keys name.

## Cost

[The figures](../figures/figures-0.6.0.md#timers) miss two targets. At 80% of the rate the tail is longer than without timers, and a flood has seconds with a p99 far over 20 ms.
Those came 5 and 10 to 12 s into each flood, and the guess of flushes was wrong. A flood in one group ends at 256 timers a round trip, so a million took more than 25 s.
Those who use no timers were not shown to pay under 1%: three runs at 2,000 commits a second on a busy machine gave the leader 265, 279 and 292 µs a commit before, and 282, 283 and 289 after.
Expiries have no priority over callers' commits, so an overload makes them late, and reads then wait for them. Giving them a way past the queue is the next step.

## The flood's spikes

A lone pooled node on 4 GiB ran `customer` at 3,000 commits a second, and a million timers fell due. The machine was crowded, so the search went by counters, the slow log and a profile.

| Suspect | Seen |
|---|---|
| The brake for flushes and merges | `held_seconds_total` stayed 0 |
| CPU | The commit threads went from about 140 to 250 ms a second, and timers' reads took 70 more |
| The slow log | Two commits spent 159 and 285 ms in `order`, 10 and 26 s into the flood |
| The commit thread's samples then | `reserve_rehash`, which otherwise showed only once, at 3 s |

An expiry has a condition on each timer, and each key that a condition reads went into the key cache. So its table doubled again and again, in the serial stage, and the dead timers could push out other groups' counters.
The samples cover only about 10 ms of the longer stall, so the crowded machine probably stretched it.

Two changes went in together, and were not timed apart. Timers stay out of the cache. And it has 256 tables, since any load that reads many keys meets those doublings once.

| Build, in turn | Worst second's p99, ms | Longest `order` in the slow log, from 40 ms a commit | Gone after | The node's CPU until then |
|---|---|---|---|---|
| Before | 112, 78, 88 | 109, 39, 90 | 20 and 18 s | 26.8 and 27.0 s |
| After | 25, 15, 13 | No commit was logged | 12 and 17 s | 16.1 and 25.3 s |

The run with 25 ms had 51 before its flood began. The first pair did not note the end. Four tries with three copies on three shared cores could not set their timers in time, so that figure is still the old one.

**CPU, side by side.** Two lone nodes with the change shared two cores, each offered `customer` at 5,000 a second for 25 s. The generators reached only 1,500 to 3,900, at a load average of up to 400, so fixed costs flatter these.

| The second node | Its µs a commit, against one with no timer |
|---|---|
| One far timer, so its clock runs | 98 and 98, 110 and 114, 188 and 195 |
| Timers on half of all messages | 147 and 114, 188 and 152, 145 and 136 |

A running clock showed no cost, within about 3%. That cannot show 1%, and it is not the build from before timers. The half with timers carried 77, 81 and 94% as much for its CPU.

**What stands in the way** of a shorter flood is one commit of 256 timers a round trip, each with its own look-up. One condition would do for the timers that one commit has set, since those end in order. That was not built.

## Levels

A commit that needs a higher level than its cluster's is refused as a flaw of its identity. So a retry of one that was saved still gets its receipt.

## Ages in a group

A load's ages are keys of the group too, `!bBIRTH-SEQ`, on the same clock. They name the spans of one commit's puts, so a key that is written again has its new version's age.

## Erasure

`Client::erase` has the steps that the command had, so the bindings get them. A group's purge first calls `CheckPurge` on every copy. That is a forecast: a reader that begins after it still fails the purge.
`erase --status` is not built. Nothing records when a group was erased or which partitions once had it, and a reused segment or a backup's pack can outlast its history.

## A quiet partition

A node never returns a root to itself, so the tools that read a directory take `--addr` and send the empty commit. See [bug 966](../bugs/966-expiry-leaves-a-quiet-store-unreadable.md).
