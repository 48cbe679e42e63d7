# Holding a rate for a minute

## The problem

The library held 200,000 commits a second at a p99 of 9 ms for 20 s, and 15 to 178 ms for 60 s. All tuning had
used short runs, which end before history expires and before the first large merges.

A throwaway build timed every stage of every batch, and could skip one kind of disk work at a time. The figures
are the standard load with 1 ms added to each fsync, on an 8-core VM with ext4 (no journal, mounted with
`discard`), in single runs of 40 to 50 s at 220,000 commits a second, unless they say otherwise.

## Leaving work out

| Skipped | p99 ms | Disk writes, and discards, a second |
|---|---|---|
| Nothing | 15.9 | 7,900 and 790 |
| Removing dead files | 25.5 | 8,000 and 2 |
| Syncing shard logs | 12.5 | 3,300 and 31 |
| Pacing and syncing tables | 84 | 6,500 and 790 |

No single cause stood out, and two guesses were wrong. Never removing a file was worse, probably because the page
cache then keeps growing into memory that the VM's host has yet to supply. And tables that are not paced reach
the disk later all at once. The timeline said more than the table: the worst seconds were those in which a
checkpoint had just been published.

## What was wrong

**Checkpoints wrote logs twice.** A flush closed its log's descriptor. If a running checkpoint had yet to sync that
log, it could not trust a new descriptor, so it read the whole commit log back and wrote the log again. That was
nearly every checkpoint. We saw it as `read` calls in the profile of a thread that should only sync. A flushed log now
keeps its descriptor until it leaves the manifest. p99 went from 15.9 to 12.1 ms, and CPU from 21.8 to 20.2 µs.

**Batches were too large.** We had let them grow with the pipeline's depth, to share more appends. But 280 commits
make 470 appends and 140 make 270, so little is shared, while every stage takes twice as long. Cutting at 128 took
the median wait from 4.6 to 4.1 ms, for 1.5 µs a commit. Under a stall they still grow, since nothing is cut while a
batch waits for the write stage.

**Files died in heaps.** Each checkpoint freed about 2,500 files and removed them at once. Once history was full it
also expired twelve segments of 32 MiB, reused one, and removed the rest. Now dead files go one at a time over the
time until the next checkpoint. History counts the log after the manifest too, so one segment expires as each new one
fills, and is reused.

| With batches of 128 | p99 ms | p99.9 ms |
|---|---|---|
| Removed at once, three runs | 8.7, 12.1, 250 | 21, 20, 500 |
| Spread, one run | 7.9 | 12.5 |

**A record waited for zeros.** A spare segment is filled with zeros, so that its syncs change no metadata. When
load rose faster than the spares, a record waited up to 38 ms for that. The filling now stops as soon as a record waits.

**Checkpoints were too frequent at the customer's rate.** One each 6 s took 11% of the CPU and most of 3,800 disk
writes a second. They now wait 15 s unless the log's size forces them. The price is a longer replay at a restart.

**A busy log went out at full speed.** A checkpoint paced its files and not its bytes, and a hundred logs hold over half
of those. Each 256 KiB now takes a turn of its own. We could not show the gain: at 200,000 a second on a VM whose host was
busy, p99 was 74, 23 and 13 ms before, and 22, 81 and 17 after. It stays because it bounds what a record can wait behind.

## The disk slows too

Nearly every run got worse after about 30 s, which is when reviews start, so we suspected those. Then we wrote 340 MB/s
from a plain script, in synced appends of 256 KiB. In three runs on two machines, the p98 of a sync was 1.1 to 1.3 ms for the
first 23 to 41 s, and then 3 to 10 ms. Presumably the host starts to write its own cache back. So on these virtual disks a
run of 20 s measures another disk than a run of 60 s does, for every system, and fewer bytes written put that off.

## The result

Runs of 60 s on 32 idle cores, p99 in ms. The two builds ran on different machines of the same kind, the old one once.

| Commits/s | 100,000 | 150,000 | 200,000 | 250,000 |
|---|---|---|---|---|
| Before (`8e5b8db`) | 8.6 | 11.6 | 18.4 | |
| After (`dbc4cb8`) | 6.0, 6.0, 6.1 | 7.3, 7.4, 7.0 | 10.8, 8.3, 6.9 | 10.4, 11.7, 13.7 |

Two of these changes had faults that others found. Stepping by bytes let a burst drag a checkpoint out for minutes, so its
pauses now end at a deadline. And rarer checkpoints leave log pages dirty for longer, which the kernel punishes once the page
cache is full ([read-speed.md](../reads/read-speed.md#thirty-minutes)). The 15 s was never compared with 6 s in that state, and should be.

## Starting a record's write early

While one sync runs, the next records' bytes could already be on their way to the disk
([early-write.patch](../patches/early-write.patch)). Three alternating runs of 8 s at 200,000 a second, on 32 shared cores:

| | A sync's median, ms | A commit's median, ms | p99 ms | CPU µs a commit | Disk writes a second |
|---|---|---|---|---|---|
| As it is | 1.62, 1.62, 1.90 | 4.06, 4.02, 4.96 | 7.5, 7.2, 10.6 | 26, 26, 31 | 6,400 to 7,000 |
| Early | 1.42, 1.43, 1.38 | 3.97, 3.98, 3.82 | 7.0, 8.2, 6.8 | 29, 29, 28 | 8,100 to 8,200 |

The sync gets shorter and the record stage longer. A tenth of a millisecond is not worth a tenth of the CPU.

## History's steps

The check from outside found 1.1 to 28 MiB in the feed under a cap of 16 MiB. Segments grew to 32 MiB whatever the cap, and
history expires a segment at a time. Keeping one segment more than the cap would have overrun small disks, so segments are
now at most a quarter of it, and uncarried parts count toward filling one. The feed then held 0.75 to 0.99 of the cap.

One case is left. A segment that uncarried parts end early still counts at its full size. In the simulator, 250 KB values with
carry limit 0 and no time between commits left 3.0 MB of an 8 MiB cap. The test has 10 ms between commits, and so does not cover that.

## Cheaper appends

An append to each dirty shard is the largest cost that RocksDB does not have. [append-cost.c](../probes/append-cost.c) makes a
million appends of 130 bytes to 4,096 files on one thread:

| How | CPU µs an append |
|---|---|
| `pwrite` at the end of the file (the product) | 2.1 |
| The file's length set beforehand | 2.4 |
| Blocks allocated beforehand | 2.0 |
| `io_uring`, 64 to a submission | 6.9 |
| A copy into a shared mapping | 0.3 |

Preallocating buys nothing. `io_uring` is three times worse, since ext4 hands each buffered write to a kernel
thread. A mapping would save about 4 µs a commit, but it reports a full or failing disk as `SIGBUS`, and the store
promises a refusal. So appends stay as they are.

## Not built

**Writing an 8 MiB value before it is ordered**, into a log file of its own, would keep small commits from waiting
19 ms behind its write and sync. Followers would still wait, so it would help only lone nodes.
