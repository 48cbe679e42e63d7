# Where the time goes under the read-heavy loads

## The problem

`history` and `edits` must hold 25,000 commits/s on two cores a copy, and `fanout`, `uneven` and `rush` on four, also with `--memory 1GiB`. Most of those rows had never been timed.

## Method

`testing/production SETTING --seconds 55 --stages --each-second`, once for each row, with two or three rows side by side on a 32-core AMD EPYC virtual machine. The build is `ba75e93f` with [the quicker restart and gets](../storage/two-terabytes.md#a-second-round).
A follower was sampled from its 40th second to its 50th. **Every row has the benchmark's mark:** its generator was over 1 ms late, and in most the host withheld cores. No answer was wrong.

**The limit** of a commit's wait is one sync of 1 ms and two hops over loopback, about 1.5 ms. That of CPU is the [floor's probe](../commits/production-setting.md#where-its-cpu-went), about 10 µs a commit with its reads, on another machine.
One partition has one end for each phase, so the table has the typical request and the slowest 1%.

## The table

| Load, cores a copy, memory | Commits: p50, p99, ms | Reads' p99 | A read's mean wait: to gather, for its barrier, for a thread, for its answer | Cores busy; withheld | A follower's µs a commit: reads and callers, commits, network, background | Why the slowest were slowest |
|---|---|---|---|---|---|---|
| `history`, 2, 4 GiB | 9.3, 48 | 258 | 1.3, 2.4, **4.2**, 0.6 | 65%; **10%** | 26, 17, 7.9, 2.9 | The host, at the top of each swing |
| `edits`, 2, 4 GiB | 9.0, 31 | 27 | 1.1, 2.1, 0.3, 0.1 | 60%; **11%** | 20, 18, 8.5, 2.7 | The host |
| `customer`, 2, 1 GiB | 10.2, 59 | 1,671 | 2.0, 2.4, **3.7**, 0.7 | 71%; **9%** | 26, 17, 5.9, **13** | Flushes and the host together fill the cores |
| `history`, 2, 1 GiB | 7.2, 20 | 1,360, and 25,444 were refused | 1.4, 1.8, **4.8**, 0.6 | 75%; 1.4% | 27, 16, 7.2, **9.5** | Once flushes have begun, the top of each swing fills the cores |
| `edits`, 2, 1 GiB | 6.8, 14 | 11 | 1.0, 1.5, 0.2, 0.1 | 68%; 1.1% | 23, 16, 7.8, 9.1 | No one cause: the usual second's p99 is 13 |
| `fanout`, 4, 4 GiB | 4.0, **6.9** | 3.8 | 0.7, 0.6, 0.03, 0.06 | 39%; 0.1% | 26, 16, 13, 2.4 | It holds |
| `uneven`, 4, 4 GiB | 3.9, **6.6** | 4.6 | 0.7, 0.6, 0.07, 0.09 | 39%; 0.1% | 32, 16, 13, 2.2 | It holds |
| `uneven`, 4, 1 GiB | 4.6, 77 | 75 | 0.8, 0.8, 0.1, 0.1 | 51%; 0.9% | 38, 21, 14, 9.9 | Two seconds in which the generator was as late. The usual second's p99 is 7.3 |
| `rush`, 4, 4 GiB | 4.9, 115 | 110 | 0.3, 0.6, 0.02, 0.05 | 42%; 1.9% | 29, 19, 16, 3.0 | The generator, 104 ms late |
| `rush`, 4, 1 GiB | 4.9, 117 | 105 | 0.3, 0.7, 0.04, 0.07 | 47%; 1.1% | 33, 20, 16, 9.8 | The generator, 102 ms late |
| `crowd`, 4, 4 GiB | 4.5, 79 | 65 | 0.05, 0.5, 0.02, 0.03 | 42%; 2.0% | 31, 19, 18, 4.1 | The generator, 56 ms late |

"Commits" are the pipeline's threads and the syncs. "Background" is flushes, merges, checkpoints and timers. The disks were in memory.

**The last three rows measured the generator,** which was a mistake of the method: side by side it had four cores, and so two threads, for bursts of 600,000 requests a second.
Alone on the machine for 15 s each, at `35dc8643`, `rush` had a p99 of 91 ms, 41 in the usual second, and reads of 16. `crowd` had 125, 23 and 41. The generator's four threads were still 9 and 48 ms late.
A burst is 10,000 commits in 50 ms. To stay within 10 ms, four cores would have to spend at most 24 µs on each.

## What stood in the way

- **On two cores, the sum of the CPU.** `history` swings up to 33,000 commits/s. At 59 µs a commit that is 1.95 cores, so reads queue for as long as the top lasts: up to six seconds in a row had a read p99 over 200 ms.
  Before the first flush, at about 50 µs, no second had one over 30. To leave a fifth of the cores free at the top takes 48 µs with the flushes, which is five times the floor.
- **No part is large.** On a busy machine, a read thread's time was: putting the log's keys in order 18%, placing a group's reads 18%, kept pages 14%, prefetching 10%, reads that miss both the log and the pages 10%, and decoding 7%.
  In flushes no function had over 7%. So nothing here was changed for these rows.
- **On four cores the callers' threads cost more,** 26 to 30 µs a commit against 12 to 18, since idle threads answer smaller batches. In their profile the kernel's switches and wake-ups come first, at over ten times any function of ours.
  That is spare capacity being spent on waits, and it would shrink under load.

## A second round

### Where a follower's time goes

This is `history` on two cores with 1 GiB, sampled from its 50th second to its 60th, with the changes below and frame pointers. The follower took 54 µs a commit over the run. Two other clusters ran beside it.
The run was overloaded at the top of its swings, and the client refused 171,795 reads. So most reads were on the read thread, and the rows add both threads.

| Part | Share of the follower | The work |
|---|---|---|
| Appending, roots and syncs | 25% | |
| Flushes and checkpoints | 16% | |
| Raft and its sockets | 11% | |
| Callers' sockets, HTTP/2, barriers and changes of thread | 14% | Four streams, and 500 batches a second |
| Scans that no kept page answers: deep ones, mostly | 7.2% | 0.08 a commit, at roughly 50 µs each |
| Kept pages, and following the log for them | 4.1% | 0.25 a commit |
| Indexing the log, and its order | 5.5% | 4.5 keys a commit |
| Gets from the log, and prefetching for all reads | 6.0% | 2.2 a commit |
| Gets from tables | 2.6% | |
| Decoding, placing in groups, and encoding | 5.9% | 2.5 reads a commit |

The floor's probe spends about 10 µs on all that it does. On a busy Xeon with batches of about seven reads, the fourth row was the largest that reads own, at about 13% too, and a good part of Raft's 22% was their barriers. So messages came first.

### What was tried

Switches changed each second within one run, or one follower had a change and the other not. Each line is one run of 62 s, at 25,000 commits/s on two cores with 1 GiB. [lone-reads.patch](../patches/lone-reads.patch) has the switches and their script.

| Change | Load | A follower's µs a commit, without and with | The leader's | Median second's p99 of commits; of reads | Verdict |
|---|---|---|---|---|---|
| Barriers ride on acknowledgements, and a client gathers reads for 1 ms more | `customer` | 53.6, 50.4 to 50.7 | 53.8, 52.5 | 9.7, 9.9 to 10.2; 9.9, 10.9 to 11.5 | **Taken.** Reads pay about 1.3 ms of p99 for 3 µs |
| A scan sifts its lane's keys out of the backlog | `history` | 54.8, 54.0 | | | **Taken.** On the Xeon it was 1.3% of a profile |
| A group's lone read is decoded and placed from borrowed bytes | `customer` | 51.5, 50.4; then with the followers swapped, 50.7, 50.8 | | | Not taken: 0.5 µs at most, for a second decoder |
| The quick decoder takes numbers of ten bytes | | Not timed. prost had about 0.2% of the profile | | | **Taken.** The client sends one with nearly every scan, so each was decoded twice |

**The two halves of the first change were not told apart.** We tried, with six settings under `history`, and that was a mistake: each had ten random seconds of a rate that swings twofold, and a second's cost a commit follows its rate.
The defaults then showed 43 µs and the old way 51, which overstates the gain, and a worse p99 for the same reason. Sending all reads to the read thread, and a longer hold, were in that run too, and so remain untimed.

**Barriers.** A busy follower used to wait for the timer's tick, and then ask the leader. That woke the callers' thread once more, and Raft's thread on both nodes. Now a read joins a barrier that Raft's loop takes in the turn in which it acknowledges entries.
Nothing changes in what is asked, or in when an answer counts: a read joins only until the barrier is taken. With no acknowledgement for 4 ms the barrier leaves anyway, and reads go back to the tick.
The ask still has a socket of its own. To put it inside the acknowledgement would save a write on each node, and needs a new message.

**Sifting.** A group's scan lies within one lane. So each key in the backlog has 16 bits of its lane's hash, and a scan merges in only those that match. Appends order only what is more than 8,192 keys back, and most keys are flushed before that.
A lane with over 320 keys there has 512 put in order by each scan. We expected 2 µs. The order and the index fell from 7.8% to 5.5%, but the scans rose from 5.5% to 7.2%, since each fetches all of its lane's keys.
In that profile the two nearly cancel, and the gain over the whole run was 0.8 µs, most of it on the commit threads. Chains of keys by lane were only reasoned about: each link is a miss that waits for the last.

**Bursts.** `rush` and `crowd` now get nine clients, and the generator is 1.5 to 4.7 ms late, where it was 9 to 48 with four. With nine, this build's copies take 11 to 19 µs a commit more than 0.5.0's, on cores that are half idle. The cause is probably the callers' threads, which then wake for each small message.

### Where it ended

[The figures](../figures/figures-0.6.0.md#chat-traffic) are of `99743d8f` with these changes, in turn with 0.5.0. The [work on cores](../commits/cores.md) landed later.

### What stands in the way

- **`history` on 1 GiB still fills two cores at the top of each swing,** once flushes have begun. A follower's mean fell from 60 µs to 55 or 57, and it needs about 48. Reads then queue for half a second.
  No part that reads own is over a seventh of a follower. The likeliest gains are a deep page written straight from its blocks into the reply, and cheaper flushes.
- **Commits on two cores wait longer than in 0.5.0,** though they cost less. The median is 5.2 to 6.2 ms against 4.4 to 4.9, and on 1 GiB `customer` and `edits` missed where 0.5.0 did not.
  With barriers and clients switched back the median was the same, so it came earlier in this release. We suspect the callers' thread, a third busy thread on two cores. That was not shown.
- **A burst is more than a leader can take.** It comes at 200,000 commits/s for 50 ms. The usual second's p99 is 28 ms for `crowd` and 37 for `rush`, down from 40 and 52, from which we reckon that a leader clears a burst at 120,000 to 135,000 a second.
  In `rush`, only the queue before the order stage has a p99 over 4 ms, and reads' p99 is 12 to 16. `crowd`'s bar of 20 ms needs about 150,000 a second, and 10 ms needs 180,000.
  The first five seconds of a new store have a p99 of 90 to 120, and the rest still 55 to 70: some bursts are much slower than the usual one, which was not traced.
