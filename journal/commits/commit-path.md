# The commit path on small nodes

On one core a node, three copies at 25,000 commits/s had a p99 of 270 ms and more, at about 30 µs of CPU a commit. A review
had counted 15 queues, 20 locks and 12 context switches on a commit's way through the leader. We took the hand-offs for the
cost, and were wrong.

All figures are the standard load at 25,000/s with 1 ms added to each fsync, unless they say otherwise. *Pinned* ones are runs
of 8 to 9 s on a machine whose other cores were compiling. There the same build's CPU swung by a third from one run to the
next, so two builds ran side by side and swapped cores each round. *Separate* ones are single runs of 11 s on VMs 2 ms apart.

## One loop, or jobs

[one-loop.patch](../patches/one-loop.patch), against `710e150`, runs order, write, record and finish as tasks of the network thread
(`SR_LOOP=1`), and only syncs elsewhere. A batch is sent between its hashing and its appends. The patch also has the
switches for the later sections.

| Four rounds, pinned, one core | Leader, µs | Followers, µs | A follower's switches a second | p50, ms |
|---|---|---|---|---|
| Jobs on threads | 26.5, 26.3, 30.3, 29.7 | 18.9–22.8 | 5,100–6,100 | 5.4–6.8 |
| One loop | 28.5, 25.8, 29.3, 33.1 | 18.5–23.3 | 3,800–4,200 | 5.5–6.9 |

It saved a third of a follower's switches and no CPU that we could measure. A batch of 50 commits shares its dozen switches.
On separate 2-core machines it took the leader from 119% of a core to 107%, with no better waits, and on one core nothing.
It has a price: a write that the disk holds up would stop heartbeats, health checks and every connection.

So the stages that touch the disk stay jobs, and the wake-ups that could go without that price went:

- **Finish runs on the thread that hears the acknowledgement,** if the batch is small. It does no I/O.
- **A message's commits are queued under one lock, and its stream is woken once a batch has answered all of them.** Before,
  the first commit could start a batch of its own, and the first outcome a reply of its own.
- **A release rides with the next batch's finish,** or the next tick, where it woke a thread for one `fcntl`.
- **A batch is shared among cores later.** See below.

## Where the time goes

The profile is flat, and mostly cache misses: a batch touches 150 shards that it last saw long ago. The leader's shares,
pinned, after the appends had become one call and the hashing multi-block, and before the catalog's change:

| Work | % |
|---|---|
| Appends to the shard logs | 20 |
| Decoding, checking and encoding commits | 10 |
| Clients' and peers' connections: receiving, HTTP/2, replies | 11 |
| Sending to followers, and Raft | 11 |
| Checkpoints and planning | 10 |
| The record and its sync | 9 |
| Hashing | 6 |
| Memtables | 5 |
| The catalog | 4 |
| Ordering | 4 |

- **Memtables** took 8% of a slower whole. The way from a shard's number to the end of its log is four dependent loads, with locks
  between them that keep the processor from overlapping the misses. Taking each step for 32 shards with a prefetch left 3 to 5%.
- **The catalog** searched a B-tree for each part. Prefetching did nothing for that, since the search itself is the chain. A page is
  now a bitmap and a vector, and all of finish is 1.3 to 1.4%.
- **Huge pages** for the C library's heap changed nothing: 29.9 and 27.5 µs without, 29.6 and 28.1 with.
- **Copies** were not worth removing. Of the seven, those for peers are of bytes that are still in the cache, at under 1% each.
- **Not built:** a decoder of our own for commits. It could save about 3% on a leader, and would be a second reading of the schema.
- **`add` and conditions** cost the order stage about 9 µs a commit under the customer load, and 6 of those are the read: indexing
  the shard's new entries, and the lookup. Encoding them ahead of time, as plain commits are, could save under 1. A cache of counters
  would save little, since each miss still indexes all that came before it. They stay in the order stage, with their shards prefetched.

## How large a batch

With one batch in flight and few messages the leader took 22 µs and not 30, and followers 17 and not 22, but the median went
from 6 to 10 ms. So batches alone cannot reach 15 µs within the 10 ms, and we spend nothing more on them while a partition keeps up.

When it did not keep up, the old rule made things worse. It cut a batch for every 64 commits while this disk was free, up to
16 in flight, whatever the followers were doing. On separate one-core machines the median was 34 ms with it, and 21 with
three batches at most. A fixed three is worse on two cores (10.9 against 9.9), so the bar now rises with each batch that waits for
followers, as it did with each that waits for the disk.

A client kept 16 messages in flight. With 4, and no sharing of batches among cores, a 2-core leader switched 26,000 times a second
and not 34,000, and the median rose by 1.3 ms. It keeps 8.

Sharing a batch among cores: a core for each 48 parts dated from when a part cost 7 µs, and it now costs about 1. A core for each 128
took the library at 150,000/s on ten cores from 23.6 to 18.8 µs, for 0.2 ms more on the median, in single runs on a memory file system.

## Where it ended

These include the gains in appends, hashing and background work. Each is one or two short runs.

| p50 / p99, ms | 8650384 | Now |
|---|---|---|
| Pinned, one core; the p99 of single seconds after the first | 11–28 / 11–77 | 5.7–7.0 / 7–13 |
| There, the leader's and the followers' µs a commit | 36–40 and 24–33 | 25–31 and 19–23 |
| Separate one-core machines, 15,000/s | 16 / 53 | 11 / 38 |
| The same at 25,000/s | | 23 / 114; another run did not finish |
| Separate 2-core machines | | 8.0–8.6 / 22–75, with most seconds at 11 to 14 |
| There, the customer load | 120 / 623 | 76 / 717 |
| Pinned, 2 cores: `customer`, `fanout`, `crowd` | | 6.7 / 22, 6.3 / 24, 11 / 176 |
| The library at 150,000/s, ten cores, memory file system | 2.7 / 3.5 | 3.0 / 4.4 |
| The same at 300,000/s | 3.4–4.9 / 9–12 | 15–21 / 34–50 |

So 15 µs and a p99 of 10 ms on one core were missed. What is left is work for each commit, spread over the table above, and on
separate machines their network takes a sixth of the core. Three runs on 2-core machines had one stall of over 100 ms,
whose cause we did not find.

The last row is a loss. The write stage is then busy 93% of the time, at 3.1 µs a commit, with a core for each 48 parts or for
each 128. Hashing is 1.6 of that, on one core. With no windows the median was 7 to 13 ms.

## A slow follower's memory

The window counted 64 messages and no bytes, and a follower with a slow disk held 1,069 MiB on a budget of 64. Raft sends by
itself whenever an acknowledgement makes room, so a check beside it would not do. It now gets no entry but those that the feed
lends it, as history already did, and the feed stops at 8 MiB. The same follower peaks at 69 to 72 MiB. Making the follower refuse
entries was the other way: it would be sent them again and again.

## What a commit writes

Of a standard commit's bytes, by the format, the record has about 505 of copies, 115 of roots and places, 20 of identity and 35 of
padding. Roots of carried parts could be left out and recomputed, for 5% of all that is written, but recovery and every observer
would then hash all that they read. They stay.

## Found on the way

- A failing leader names the follower that it knows to hold the most. If the other held more, the heir lost, and the partition waited
  half a second for an election. That follower now bids at once.
- A new store's first second had a p99 of 60 to 250 ms in every build. In a profile of it, 84% of the time to create a file was ext4
  stepping over recently deleted inodes, which it does only without a journal. Earlier runs had just deleted theirs.
