# Timers

A timer is a key of its group, `!xDEADLINE-SEQ-PLACE`, so it moves, is backed up and is erased with the group. [The manual](../../docs/building/timers.md) has what users are promised.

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

[The figures](../../docs/performance.md#timers) miss two targets. At 80% of the rate the tail is longer than without timers, and a flood has seconds with a p99 far over 20 ms.
Those came 5 and 10 to 12 s into each flood, as flushes would, but no run traced them. A flood in one group ends at 256 timers a round trip, so a million take more than 25 s.
Those who use no timers were not shown to pay under 1%: three runs at 2,000 commits a second on a busy machine gave the leader 265, 279 and 292 µs a commit before, and 282, 283 and 289 after.
Expiries have no priority over callers' commits, so an overload makes them late, and reads then wait for them. Giving them a way past the queue is the next step.

## Levels

A commit that needs a higher level than its cluster's is refused as a flaw of its identity. So a retry of one that was saved still gets its receipt.

## Ages in a group

A load's ages are keys of the group too, `!bBIRTH-SEQ`, on the same clock. They name the spans of one commit's puts, so a key that is written again has its new version's age.

## Erasure

`Client::erase` has the steps that the command had, so the bindings get them. A group's purge first calls `CheckPurge` on every copy. That is a forecast: a reader that begins after it still fails the purge.
`erase --status` is not built. Nothing records when a group was erased or which partitions once had it, and a reused segment or a backup's pack can outlast its history.

## A quiet partition

A node never returns a root to itself, so the tools that read a directory take `--addr` and send the empty commit. See [bug 966](../bugs/966-expiry-leaves-a-quiet-store-unreadable.md).
