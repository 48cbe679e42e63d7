# The waits around the sync, and what four cores waste

Three pinned copies with 1 ms added to each fsync, at 25,000 commits/s of `customer` unless a row says otherwise. *Quiet* runs are on an AMD EPYC machine that ran nothing
else, with ext4 and no journal. *Shared* runs are on tmpfs, on an Intel machine whose other cores were compiling. All are single runs of 10 to 22 s.
A new store's first second decides the p99 of so short a run, so *usual p99* is that of the median second. CPU is in µs a commit, the leader's first.
[waits.patch](../patches/waits.patch) has the timestamps, the switches and the scripts.

## Our first tails were the rig's

On the shared machine every stage had waits of 2 to 4 ms, and the generator was 4 ms late. The compilers ran at idle priority, which counts only within
a session while the kernel groups tasks by session. Without them in the way, the same build went from a p99 of 14.7 ms to 4.7.

That showed a rule that holds inside a node too: a thread that wakes must wait for the running one's slice to end, unless its own slice is shorter.

## What was kept

| Change, by itself | Setting | Without | With |
|---|---|---|---|
| Slices of 0.1 ms for network and commit threads: median; usual p99 | Quiet, 2 cores, 40,000/s | 6.2; 10.6 | 5.4; 9.3 |
| | Shared, the same, twice | 5.8, 6.7; 14.1, 15.4 | 5.3, 6.0; 12.3, 14.0 |
| | Quiet, 1 core, standard | 5.3; 7.4 | 5.4; 7.8 |
| A batch every 1 ms, not 1.5, with no sharing of batches among cores: median; CPU | Shared, 4 cores | 3.4; 34, 37 | 2.9; 38, 42 |
| Syncs on threads of their own: median; usual p99 | Quiet, 4 cores, 60,000/s | 5.9; 9.5 | 5.7; 8.3 |
| | Quiet, 2 cores | 4.8; 7.9 | 4.7; 7.3 |
| A backlog in batches of 512, not 4,096: usual p99 | Quiet, 4 cores, `crowd` | 61 | 46 |

The short slices cost about 1 µs in switches, and gain nothing on one core. There a batch every 1 ms took the median from 5.4 to 4.3, but the leader from
26 µs to 32 and the usual p99 from 7.8 to 9.0. So one core cuts every 2 ms.

We expected threads for syncs to save CPU, since one thread then keeps the shards' state in its cache. They saved none. Their gain is about as large as the noise, and had the same sign in each pair.

## What lost

| Tried | Result |
|---|---|
| No hold in the client | Shared, 4 cores: median 2.93 to 2.85, and 1.4 µs more. Quiet, 1 core: 5.4 to 5.2, and 2.7 µs more |
| Nice 10 for background work and 5 for reads | Quiet, 2 cores, 40,000/s: usual p99 9.3 to 10.9. Shared: 12.3 and 14.0 to 12.9. It could also starve them |
| A longer slice for commit threads than for the network's | Nothing clear, on one core or two |
| Moving the resident heap onto huge pages, with `MADV_COLLAPSE` on a thread of its own | Quiet, 2 cores, 40,000/s: 37.2 µs before, 37.3 after. We did not check how much had moved. Huge pages touched beforehand saved 2 µs of 37 on the shared machine |
| One network thread on four cores | See below |

## The waste on four cores

It is the second network thread. Tokio wakes it for each task that the first makes ready, and the connections' state then moves between cores.

| CPU | Two threads | One |
|---|---|---|
| Shared | 42, 45 | 34, 37 |
| Quiet, 60,000/s | 41, 43 | 36, 38 |
| Quiet, `crowd` | 76, 80 | 64, 71 |

No wait got shorter with one. But with only ten clients, `crowd`'s leader spends 1.2 cores in these two threads, so one would be full with not many more.
We keep two: the waste comes out of cores that are idle, and there is none at overload. Separate runtimes for peers and clients should have both gains, and were not built.

## What limits the rows

Quiet, from one profile each, on the leader:

| µs a commit | 2 cores | 4 cores, 60,000/s, second 33 | 4 cores, `crowd` |
|---|---|---|---|
| Reads | 0 | 21 | 0 |
| Flushes, merges, checkpoints | 1 | 10 | 3 |
| TCP and wake-ups | 9 | 4 | 19 |
| h2, tonic, tokio, Raft | 10 | 3 | 19 |
| Decode | 5 | 3 | 8 |
| Order | 5 | 4 | 7 |
| Hash, memtable, logs | 11 | 9 | 11 |
| Record, sync, finish, jobs | 9 | 6 | 11 |

- **At 60,000/s reads fill the followers,** which spill them onto the leader. This was before reads moved to rings.
- **A framed link between peers was not built.** Messages cost much only at rates that leave cores idle. At 60,000/s all of h2, tonic and tokio is 2.3 µs.
- **`crowd` and `rush` bring 200,000 commits a second for 50 ms.** The order stage takes 5 to 7 µs for each, so the last waits 20 ms or more for that alone,
  and all four cores are full. `rush` had a usual p99 of 68 ms, and `uneven` 7.4.
- **A wide commit** did not show in the tail: `fanout`'s usual p99 was 7.8.

## Where it ended

[Another entry](../figures/figures-0.4.0.md#three-copies) has three runs of 60 s of `2dbc93a8`, with every other change of that time. `b93dcec1` ran in turn with it, but for 30 s, which leaves out most flushes and reads of tables.
So these flatter it, and the last row cannot be compared at all:

| `b93dcec1`, 30 s | Median | p99 | CPU |
|---|---|---|---|
| Standard, 1 core | 9.3, 7.0, 7.0 | 37, 20, 18 | 29 to 33, 25 to 28 |
| 2 cores | 7.9, 6.8, 6.5 | 15.3, 12.7, 12.0 | 47 to 54 |
| 4 cores, 60,000/s | 15.3, 8.8, 9.9 | 99, 21, 26 | 44 to 53 |

## Cold keys

A commit that had to read from disk was parked, and a thread was woken for it alone. That thread threw its answer away, and the serial stage looked the key up again. Before parking,
the stage had also begun a read of the file. Now it touches no file, a round's keys share one ring, and the answers go into the key cache. An entry is made before
its read begins, so a write that is ordered meanwhile replaces it, and no answer needs checking afterward.

Reading keys on arrival was the other design. It would save the wait for the next batch, but each caller would have to share the cache with the order stage.
A commit still holds up the later ones of its own stream, whose order is a promise.

Entries with no `add` or `append` are now copied whole where they were encoded again. That took `resolve`'s own share from 0.5 µs to under 0.2, by profiles on two different machines.
