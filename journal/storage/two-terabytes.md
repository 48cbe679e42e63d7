# Making a node of 2 TB cheaper

## The problem

On a [forged store](../testing/forged-store.md), a commit paid up to 15 µs for retention's search, a cold get cost 79 µs and a cold scan 174, and `kill -9` stalled a lone node for over 4 s. The aims were 2, 30, 70 and 1.
**The first was nearly met, and the others were missed.** The forger itself had stopped working: format 5 gave its templates tables of numbers, which it did not copy.

## Method

One binary had a switch for each change. `large --lanes 2 --warmup 40s --duration 12s --reads 5 --cold --then crash` ran four lone nodes at once, each on four cores of a 32-core AMD EPYC machine, three times.
**The stores were forged, and lay in memory.** The machine did nothing else, but its host withheld 92, 32 and 27 core-seconds, so waits say little. No answer was wrong.

| Run by run | All off | All on |
|---|---|---|
| Background CPU, µs a commit, with expiry | 12.8, 12.7, 12.6 | **2.6, 2.6, 2.5** |
| All CPU of commits alone | 66, 65, 60 | 54, 55, 50 |
| A cold get: µs; disk reads | 116, 93, 96; 1.2 to 1.3 | 84, 76, 74; 0.83 |
| A cold scan: µs; disk reads | 222, 192, 200; 2.9 | 216, 154, 139; 2.9 |
| `kill -9` with five reads a commit: exit, s | 0.82, 0.88, 0.90 | 0.21, 0.29, 0.17 |
| The longest wait, s | 4.3, 3.9, 3.9 | **2.8, 3.0, 2.4** |

An eighth of the gets are of counters, which are mostly cached. "All on" had the routes of gets too, which came into the product only in [the second round](#a-second-round). Both columns had the quicker open.

## Each change

The figures are of all on but for that change. Three that touch different costs were switched off together, and are marked †.

| Change | Without it |
|---|---|
| Tables note their lowest version, and a search reads only the runs that reach back far enough (`tree/oldest.rs`)† | The background takes 12.9 µs a commit, twice. The 2.6 that are left include reviews and flushes |
| The heap lies on [huge pages](huge-pages.md) | The exit takes 0.88 and 0.78 s, and the longest wait 4.8 and 4.2. A scan takes 283 and 165 µs |
| Top blocks, and recent directories and filters, are fetched ahead (`tree/guides.rs`) | A get takes 1.21 and 1.17 disk reads, and 82 and 85 µs |
| A cold block is read in its ring's buffer, and cached at its second use (`table/doorkeeper.rs`)† | A get takes 78 and 80 µs, and a scan 195 and 142. **That is within the noise,** [as before](../reads/rings.md). On a busy machine, the changes together left the process 5.2 GB after 90 s, and not 7.6 |
| Logs are loaded sixteen at a time, with their chains in the lanes of a vector (`tree/loading.rs`)† | The longest wait is 3.1 and 2.7 s. **No gain shows here,** perhaps since the reads load most logs singly. With commits alone on a busy machine, hashing went from about 1.6 s of CPU to 1.3 |
| The open lists tables once and on the side, and decodes their lists on four threads | Not timed alone. An open still takes 0.8 to 1.0 s |
| One summary of all runs' bands for a get (`table/routes.rs`) | Not timed alone |

## Three copies

One run of each, side by side, of `--copies 3 --observers --reads 5,5 --then crash,rebuild` with phases of 15 s. The host withheld 78 core-seconds. **Nothing held.**

| p99 of commits and of reads, ms; requests refused | All off | All on |
|---|---|---|
| The first reads | 55, refused; 806,648 | 52, 2,130; 13,204 |
| Then | 20, 22; none | 17, 12; none |
| The leader is killed | 410, refused; 274,368 | 177, 1,630; 13,732 |
| A rebuild | 39, refused; 67,338, at 143 MB/s | 25, 73; none, at 279 MB/s |

## A small store's open

The fix of [bug 820](../bugs/820-repeated-crashes-pass-the-memory-bound.md) flushed every excess log before serving. With 256 descriptors that is three syncs at a time, for thousands of logs. But only a *long* log breaks the bound, since reads borrow
the others one at a time. So only those are flushed first now. A store of 670 MB on `--memory 64MiB` opened in 0.49 s where it took 1.66, in one run each, and peaked at 104 MiB against 99.
The bug's script peaked at 224 MiB of its 256, over 23 lives.

## Why a scan still takes three reads

A conversation's last 21 messages are six bursts, and lie in flushes, open runs and a window. [large-scans-model.py](../probes/large-scans-model.py) counts what other policies would read. It is a model, and gives the built one's measured figures.

| Policy | Blocks | Times that a byte is merged |
|---|---|---|
| As built | 3.0 | 1.8 |
| Twenty flushes at a time merge into one head, until that is a window | 2.4 | 2.5 |
| Eight at a time, into windows of a fifth of the shard | 1.7 | 10 |
| Four at a time, into a third | 1.4 | 31 |

The customer makes one cold scan for twenty commits, so a block fewer saves about 2 µs a commit, and one more merge costs about as much. None was built.

## What was left

- **The restart** spends about 3 s of CPU on loading 1 GiB of logs, after an open that leaves three cores idle. Reads should load them together too. A second needs loads during the open and a checksum in place of the chain, or shorter logs.
- **A cold get** has a flat profile: cache misses in the log's index and the runs, opening the file, and the request itself. With 20,000 descriptors nearly every one opens a file.
- **The real engine at 40 GB** was not run. `testing/storage-bench/beyond-memory.sh` is for that, and has not been run as a whole either.

## A second round

### Where a restart's time went

One `kill -9` under commits alone, with 830 MB of logs, on three cores of a busy Intel machine, sampled 2,000 times a second. The longest wait was 1.8 s.

| Phase | Wall, s | CPU, s | The limit, and how it was counted |
|---|---|---|---|
| The process exits | 0.17 | 0.15 | The kernel's, on one core |
| The open | 0.45 | 0.85, and 0.5 idle | 0.1 s of CPU, to read 190,000 names and the manifest |
| Loading the logs | 1.15 | 2.3, of which the chains took about 1.1 | 0.25 s of CPU, to copy them once into fresh pages |
| The queue drains | 1.4 | 2.3 for cold counters and their tables' guides, partly during the loads | No commit waits longer for this, unless reads take the cores |

### What was tried

| Change | By itself |
|---|---|
| Logs are read a chunk at a time into the memory where they stay, and the open's idle cores load them as far as the checkpoint (`tree/intake.rs`, `open/early_logs.rs`) | **Little.** On that machine the longest wait was 2.2 and 1.8 s with 1,065 MB, against 1.8 with 830. Hashing still took 1.65 s of CPU, and the open had few idle cores to give |
| A checkpoint notes a CRC-64 of each long log, so that only what came since needs its chain (`tree/sums.rs`) | Timed only with the row above: see below |
| A get that misses the log goes straight to a read thread, if the store has outgrown its memory. It used to find its block's place twice | With the routes, 59 µs to 45 and 45 on that machine |
| A scan prefetches the directories of eight runs at a time | 116 µs to 112 there, which is within the noise |

The sum could have lain in three places.

| Place | Verdict |
|---|---|
| Each record's parts, beside the root | It would cover the whole log, but cost every commit, and change what replicas send |
| No sum: check the entries' checksums, and the chain only since the checkpoint | A foreign start with our end would pass. That weakens a promise |
| **The manifest,** from the bytes in memory | Commits do nothing. A checkpoint reads what has been appended since the last, at its usual pace, and a manifest of 4,096 shards grows by 50 kB |

A sum covers the roots at both ends of its log, so it is true or fails wherever it is copied to. No restore, salvage or image has to know of it.

### On a quiet machine

`large --lanes 2 --warmup 70s --duration 12s --reads 5 --cold --then crash,crash,crash`, with `ba75e93f` and the new build side by side, each on four cores of a 32-core AMD EPYC machine, beside a third run of three copies.
**The stores were forged, and lay in memory.** The host withheld 11 core-seconds. No answer was wrong.

| | Before | After |
|---|---|---|
| A get of a recent key, at 12,500 a second, µs | | 39 |
| A cold get, µs | 108 | 103 |
| A cold scan, µs | 222 | 189 |
| The longest wait after `kill -9`, s | 3.9, 3.8, 4.2 | 2.2, 2.8, and **over 6, with commits that failed** |

Five reads a commit overloaded both lone nodes even before the kills, and after each about 1.2 million requests failed. In the third kill of the new build the commits fell behind for good too.
On the busy machine that repeated when a third of the cores was taken away: reads that no longer wait for loads put every log in order, beside the background that does the same, and the commits' queue then drains more slowly than it fills. That is the likely cause here, and was not shown.

Three copies had p99s of 15, 14 and 10 ms for commits, and 9, 9 and 7 for reads, after a first phase with 39 and 424. Their leader was killed, and **nothing was refused,** in that one run. The first second that held came 9.5 s later.
Its rebuild copied 2 MB/s, which says nothing: the volume had been made with no room for another copy.

### Again, on the merged build

`35dc8643` on the same kind of machine, with two lone nodes and three copies side by side, in phases of 10 and 15 s. The host withheld 6 core-seconds. No answer was wrong.
All three runs were slow in the same half minute, from the cold gets to the second kill. They share the memory that holds their volumes, and that was not traced.

| | Run by run |
|---|---|
| A recent get; a cold get; a cold scan, µs | 45; 113; 415, with 67,474 requests refused |
| The longest wait after `kill -9`, under commits alone, s | 3.3, 3.8, 1.9. The opens took 1.6, 1.0 and 0.9 |
| The same with 2.5 reads a commit | 2.0, 2.6, 2.1, and about 400,000 requests failed each time. The next 10 s still had commit p99s over 350 ms |
| Three copies: p99 of commits and of reads, ms | First 157 and refused; then 28 and 23, and 21 and 9 |
| Their leader is killed | 232 and 971 ms, and nothing refused. No second held within 13 |
| A rebuild | 299 MB/s, with 22 and 18 ms |

### The real engine

`beyond-memory.sh DIR 40 3`, on that machine's own virtual disk, which has no journal. The script had never run as a whole, and gave `--length` twice. **Its fill took 53,000 commits/s, and was stopped after 460 s at 11 GB,** 54 times the budget of 190 MiB.
So nothing expired, and merges were not steady. The last phase was cut off too.

| Each 18 s under 25,000 commits/s and 125,000 reads, with 636 MiB left | |
|---|---|
| Commits saved a second | 16,200 at first and 14,100 at last |
| p99 of commits; of reads | From 19 s to 85; from 15 s to 53 |
| CPU for a commit with its reads | 490 to 620 µs, which is eight cores. The fill took 47 |
| Requests to the disk for a read | 0.22 |
| Bytes written for each saved; space for each live byte | 5.5; 0.50 |

Release 0.1.0 held this load at 40 GB on another machine. Commits were never held back by the governor. The fill was slow before any cap, so the disk is one suspect, and the kernel's reclaim on a full machine another. It was traced later, to [the allocator](allocator.md#small-blocks-on-a-small-budget).

### What stands in the way

- **The real engine's run** comes first: profile it, and run an earlier release beside it.
- **The restart.** The exit and the open alone take 1.1 to 1.9 s on that machine, and a node with no logs still starts with waits of about 1 s, for its counters' cold tables. So a second needs far fewer tables, and no cheaper load would give it.
  Next, let a scan walk a short log that is not in order, since ordering them all takes the cores that the queued commits need.
- **A cold get.** At 12,500 a second, a get from memory costs 39 to 45 µs, so the request alone is over the aim. On the Intel machine the read thread took 34 µs, with the open at about 4 and no function over 2.5. The gain seen there did not show on the EPYC.
- **A cold scan** needs three blocks, and [fewer cost more in merges](#why-a-scan-still-takes-three-reads).

## A third round

All of this ran on a busy 32-core Intel machine, with load averages of 80 to 200. A lone node had four of its cores, and the load two. **So waits say little, and shares of the CPU more.** The store was forged, in memory, with no expiry.

### Where the time goes once a node has opened

`4c06cdf3` was killed under 25,000 commits and 125,000 reads a second, with 700 MB of logs. It exited in 0.34 s and opened in 1.05. This is the four seconds from its first commit, sampled 1,000 times a second, in which it saved about 80,000.

| Work | CPU, s, of 16 | The limit, or what it need not be |
|---|---|---|
| The commits' cold reads | 4.9 | A fifth of that was reads off the ring and the unmapping of rings' stacks ([bug 1601](../bugs/1601-cold-reads-fall-off-the-rings.md)). The rest is flat: each commit asks many tables whose filters and indexes are not yet in memory |
| The commits' own threads | 1.9 | About as when warm |
| Read threads | 2.5 | 1.0 put logs in order. They answered only 5,000 reads a second, and could have refused those |
| Reads off the ring | About 1 | Nothing |
| The first checkpoint | 1.5 | It writes and syncs 4,096 logs again, and could wait |
| Callers, the loop device, other programs, idle | The rest | |

Before that, loading the logs took 2.1 s of CPU and the open's own thread 0.7. No function had over an eighth of either.

### What the fix of bug 1601 gained

`large --lanes 2 --warmup 50s --duration 14s --reads 5 --no-expiry --cold --then crash,crash`, once for each build, the new one first. It had the turns and the lent descriptors, but still only four idle rings.

| | Before | After |
|---|---|---|
| A recent get, µs | 31 | 32 |
| A cold get, µs | 95; in an earlier run 81, with refusals | 75 |
| A cold scan, µs | 309; in that run 946 | 267 |
| Commits beside 12,500 cold scans a second, of which half or more were refused: p99, ms | 272; in that run half failed | 64 |
| Commits' p99 beside the first reads, ms | 257 | 465 |
| Two kills: commits a second over the phase | 17,200, 23,200 | **10,800, 19,500**; a later third 21,400 |
| Their opens, s, which show how busy the machine was | 1.6, 1.3 | 2.3, 1.1 |

**So the restart gained nothing, and may have lost:** sixteen jobs get less of busy cores than 207 threads did. The third kill's profile had almost no read off the ring. But a fifth of the commits' reading still went to making and unmapping
rings, so up to 20 are now kept. That was not timed alone. The slow recovery is [bug 1602](../bugs/1602-large-node-stays-behind-after-a-crash.md).

`be9440ec` ran once, while the load average rose to 430. It did not carry even commits alone, with 1.5 cores in use, so its figures are the machine's, as far as we can tell. Its kills gave 6,300 and 19,400 commits a second,
after opens of 4.9 and 1.0 s. No answer was wrong. Three copies were not run again.

### Where a cold get's time goes

At 12,500 a second beside the commits, before that fix. Of 81 µs, 29 are the request's, as for a get from memory. The read threads' profile is flat.

| | Share of the read threads |
|---|---|
| Finding the table: `View::find`, routes, filters and their prefetches | 9% |
| Searching blocks | 6% |
| Unpacking the block's columns | 5% |
| Its checksum, which is the first touch of what the disk wrote | 4% |
| Any other function | Under 5% each: the kernel's read, opening the file, the allocator, the request |

So 30 µs cannot be had while the request alone costs that much, and no one change would save a tenth.

### The real engine, with the allocator's fix

20 GB on 95 MiB, on six cores of the busy machine. Its memory could not be capped, since others used it, so a loop dropped the tables from the page cache every two seconds. That left 0.55 disk reads for each read.
In 15 minutes of `be9440ec` with one read a commit, the minutes had p99s of 18 to 445 ms for commits and 5 to 72 for reads, and a byte was written 4.3 to 4.6 times. A build with only the allocator's fix had filled the store, at 25,000 to 108,000 commits/s as the machine's load changed.

Five reads a commit were tried first, on that build, for 70 s while the host withheld 9 of 32 cores. The process had four cores. Commits kept their rate, with a p99 of 1.2 s, and reads fell 57 s behind. We lowered the reads because of that.

Those bytes are the ones that the process made dirty. The device's own count was 4.4 to 10.2 a minute, but includes other programs' writes. The slow minutes were not traced: the load average was 250 to 430.

### What stands in the way now

- **The real engine** needs its run on a quiet machine again, with the cap and five reads, and for more than a turnover.
- **The restart** needs commits to come first while they catch up, and then fewer tables to open and to ask.
- **Cold gets and scans** are as far from their aims as before, and the takeover was not measured again.
