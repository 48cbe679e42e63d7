# A backup beside the node

The target is that sixteen observers and a running backup raise commit p99 by less than 20%. The first measurement
gave 29% for the backup alone, but its store was new, small and cached. On 2 GB that compaction had written, and so
had left the page cache, back-to-back backups took p99 from 5.4 ms to 18 or 19.

All runs are the standard load at 25,000 commits/s with 1 ms added to each fsync, on virtual machines with one
virtio disk, ext4 and 8 MiB of read-ahead. `beside-the-node.patch` applies to ce9a70f, and has the
switches `CPU=1` and `REST=2`.

## The mechanism

I suspected the backup's fsyncs first. A probe that writes 32 KiB and syncs it, in a loop, said otherwise:

| Beside the probe (8 cores, 4 s each) | Write p99 | Sync p99 | Written |
|---|---|---|---|
| Nothing | 0.27 ms | 0.21 ms | |
| Eight writers of 8 MiB at a time, as packs were written | 27 ms | 29 ms | 2,070 MB/s |
| One writer of 8 MiB at a time | 4.8 ms | 3.6 ms | 990 MB/s |
| One writer of 256 KiB at a time, and a sync for each 8 MiB | 0.46 ms | 0.39 ms | 750 MB/s |
| The same with `O_DIRECT`, with and without the syncs | 0.44, 0.43 ms | 0.56, 0.59 ms | 1,100, 1,050 MB/s |
| Taking and freeing 4 GB of memory a second | 0.30 ms | 0.22 ms | |
| Removing files, on a disk mounted with `discard` | 1.8–3.3 ms | 1.0–3.0 ms | |

So the cost is the bytes in the device's queue, and neither the rate nor the syncs. (This ext4 has no journal. With
one, a sync may cost more; that was not measured.)

Writing packs in such steps changed nothing: p99 stayed at 21 ms. I had forgotten the reads. Each of eight jobs
asks for 1 MiB of a cold table, and the kernel queues up to 8 MiB for it. A read of bytes that were first asked for
with `POSIX_FADV_WILLNEED` starts no read-ahead, so the job now asks for each 256 KiB itself. That is a wrapper
around the snapshot's disk, so history's small reads get it too, and so does `verify`.

## What else was tried

The 8-core machine's host was so busy that p99 alone ran from 4.8 to 15 ms between runs of 15 s. So the variants
were stopped and continued in turn, one second each, beside one long load. The figure is the median of those seconds' p99.

| Backup (32 cores; three runs of 7 seconds each, or one of 20) | p99 | MB/s |
|---|---|---|
| None | 5.2–5.8 ms | |
| As it was | 17.8–18.9 ms | 730–750 |
| In turns | 6.2–7.1 ms | 230–260 |
| In turns of 128 KiB | 5.8–6.2 ms | 170–180 |
| In turns, with two jobs | 6.1–6.2 ms | 255–270 |
| In turns, at nice 10 (chosen) | 5.9 ms | 270 |
| In turns, at nice 19 | 6.1 ms | 280 |
| In turns, under `SCHED_IDLE` | 5.4–5.7 ms | 200–270 |

`SCHED_IDLE` is the best, and lost all the same. An unprivileged thread cannot leave it, and on a machine with no
idle core it gets 0.3% of a normal thread's share, so the backup would not end.

That was not enough on eight cores: with sixteen observers, and a prune after each backup, p99 rose by 17, 51 and 19%.
So I tried leaving the disk idle, and putting the hashing and compression in the same queue of turns:

| Backup, in turns at nice 10 (8 cores, 20 seconds each) | p99 | MB/s |
|---|---|---|
| None | 4.6–4.8 ms | |
| No more than that | 5.5 ms | 216 |
| Under `SCHED_IDLE` | 5.2 ms | 173 |
| Computing takes turns too | 5.2 ms | 130 |
| A rest after each step, as long as the step (chosen) | 5.0 ms | 132 |
| Both | 4.9 ms | 70 |

Rests cost the least speed for what they gain, and need no change in the callers. The price is a third of the speed:
at the 130 to 200 MB/s seen here, a first backup of 2 TB would take three to four hours.

In runs of 60 s on eight cores, the backup by itself then cost nothing that could be seen, and nor did the observers.
Together they cost 37, 20 and 43%, and 87% with incremental backups. One earlier run of the same code but for the
last change below gave -5%, and the run after it filled the disk. So the target is missed. My guess is that the
cores, or the host's, run short: the things to try next are `SCHED_IDLE` with a way back, and a lower priority for
`watch`. Each incremental backup also starts by reading the commit log's tail before it takes turns.

That guess was wrong. On 32 idle cores both together gave 0.5%, 87% and 123%, with the median all but unchanged, so the
cost is a few long stalls and not CPU.

## The stalls

`--timeline` prints each second's p99. Beside it, a throwaway build logged the node's slow disk calls, the kernel's block
trace gave each request over 2 ms, and a real-time thread on each core noted its late wake-ups. All on 8 cores, 60 s a run.

| Company | Rise in p99 | The seconds with a p99 over 6 ms |
|---|---|---|
| None | 1, 4% | |
| Sixteen observers | 9–13% | |
| Those, and backups | 15–28% | Mostly the first 15, while the backup read cold files and the page cache grew from 4 to 7 GB |
| Those, and backups to tmpfs | (It filled) | Most of the run, as memory grew to 22 GB, with nothing of the backup's written to the disk |

So it was neither the backup's writes nor a lock. The worst stalls were a record's sync of 7 to 13 ms, in a second in which
one of the backup's reads took as long. The cores were hardly ever late. The others came with the node's own discards and
checkpoints, which also happen with no company. A probe then read 14 GB in steps of 256 KiB, twice:

| Reads | p99, ms | Over 2 ms |
|---|---|---|
| `O_DIRECT`, into one buffer | 0.16, 0.16 | 1, 1 |
| Through the cache, dropped after each MiB | 0.40, 0.41 | 0, 3 |
| Through the cache, which grows | 1.34, 1.18 | 43, 2 |

With 3 GB, which the machine had used before, the three did not differ, and nor did data that was 90 s old. I read that as the
host having to supply each new page while the virtual disk, which does one request at a time, waits. That cannot be seen
from inside. The backup now drops a file that it found cold. `O_DIRECT` would be cheaper, but it reads cached tables from the
disk again, and `verify` reads each table twice. The price is that the node's own pages of such a file go too.

Logs were also read the slow way: each job built the list of the commit log's copies, and read every part from there. They now come
from their files, checked against the root. With both changes a backup ran at 300 to 400 MB/s and filled the disk, and a few stalls were left.

The second cause shows on a disk that is slow. A rest as long as the step does nothing where the limit is a budget of bytes:
the backup spends the budget, and the node waits with it. The virtual disks that
[slow down after half a minute](../storage/steady-state.md#the-disk-slows-too) may be such a case, but did not do it that day, so the 32-core runs were not reproduced. A p99 is about
1% of the time, so the backup now pays for each stall that it sees with 200 times as much rest.

| Rise in p99, and MB/s copied | No cap | 16,000 IOPS | 200 MiB/s |
|---|---|---|---|
| As it was (`ac41023`) | 15, 17, 23, 24, 24%; 219–228 | 51%; 187 | 1,727%; 153 |
| Rests of one step, and paying for stalls | 12, 18%; 187–223 | | |
| Rests of three steps, and not paying | 5, 14%; 133–199 | 9%; 136 | 1,706%; 148 |
| Rests of three, and paying (`c557d4e`) | 5, 5, 7, 8, 9, 13%; 124–133 | 6%; 130 | 13, 13, 410%; 58–67 |

The first and last rows alternated on two machines; a sixth run of the first filled its disk. The others are `REST_PER_STEP = 1` and
`REST_PER_STALL = 0` in `observer/pace.rs`. A replica's catch-up keeps the old pace, since its partition is short of a copy meanwhile.

I put the 410% down to the rule for keeping up, which went from the longest rests to the shortest whenever a new segment put the
backup behind. Rests now shrink by degrees, and stalls are remembered for 30 s instead of 10. Three rounds then gave 15, 1 and 13%, on a store
that had also changed how it writes its logs.

## Keeping up

A fixed rate cannot suit both a slow disk and a store that writes fast. One step at a time already follows the
disk's speed. For the store's, the job compares what it has read with what the commit log has grown by since it
began, and holds back less and less while it is not three times that. Parts above the carry limit are not in the
commit log, so a store of very large values is underestimated.

At first, being behind only skipped the queue of turns. At 150,000 commits/s a backup then copied 125 MB/s, about what
the store took in, because history is read by one thread. With the kernel's read-ahead back as well it copied 169 MB/s
(one run of 30 s each). That is a thin lead, and faster stores were not tried.

That rule spoiled the first table of variants, and was switched off for the second. A backup that is stopped
nine seconds in ten is behind, so the variants spent part of their time not waiting, and their figures are on the
bad side. I noticed when five variants all copied 226 to 234 MB/s.

## Dump

A dump of 21 million keys took 22 s, where `cat` takes 0.5 s cached and 6 s cold. Most of it was formatting. Reading
on one thread and formatting on others gave only 12 to 13 s: every key is then allocated on one core and freed on
another. The same design took `watch` from 2.8 s to 1.9 s for a million commits, at 1.7 times the CPU, so `watch`
stayed on one thread. A dump's threads now each read and format a range of their own, and it takes 4 s.
`parallel-format.patch` has the loser, and applies to 8997f65.
