# Restarting a large store

## The problem

After `kill -9`, a [forged](../testing/forged-store.md) node of 2 TB was ready in about a second, and its commits then waited for 11 to 12. An `add` or an `append` must look into its shard's log, so
the first second of traffic asks for all 4,096 of them: over 3 GiB on a budget of 8.

With 2.9 GiB of logs and 200 GB of tables, four cores of a busy machine spent about 22 s of CPU on that. By the profile's flat symbols:

| Work | CPU s |
|---|---|
| Putting 22 million keys in order | 8.6 |
| Hashing each log to its root | 4.7 |
| Fresh pages | about 3 |
| Reading, with a call for each part that no checkpoint had synced | about 2 |
| Copying and checksums | 2 |

Commits keep arriving meanwhile. At 25,000 a second and a peak of 50,000 to 75,000, each second of standstill costs another half to one of draining.

## What was built

| Change | Its own gain |
|---|---|
| A loaded log gets a list of its keys' hashes, and gets search that. Scans and the background put it in order (`tree/backlog.rs`) | The ordering left the profile of the load. The longest wait did not fall in the one run, 6.7 s against 6.2, at a load average of 70 |
| A log is read from its file, and from its copies only if that fails its check | Timed only together with the above |
| All logs are kept under 1.25 GiB, whatever the budget | The longest wait was 6.7 s with 3 GiB of logs over 200 GB, and 2.6 with 1 GiB over 2 TB: single runs on that machine. Only this bounds the time for a budget of 64 GiB, or after a reboot |
| The first commit has long logs loaded in the background | Not timed. It is for a restarted replica that is then given the lead. [An earlier try](log-index.md) was dropped |
| Appends order two groups of a backlog for each of their own, not seven. The list of searches for appends is swept in proportion to its size | The first was a fifth of the commit threads' time in the 11 s around a restart. Neither was timed alone |

The cap has a price. A flush is 0.6 MB where it was 1.5, so a shard had 45 runs. [Windows](windows.md) were doubled to make up for that, and a byte is now merged 1.8 times where it was 1.1.

## The result: better, and far from 4 s

`cargo bench -p shardroot --bench large -- --no-expiry --reads 0 --then crash,crash,crash,restart`, on a forged 2 TB with 1 GiB of logs, four pinned vCPUs and a volume in tmpfs. Other runs of the benchmark
shared that otherwise idle machine. In the second row its host was short of cores too, and the node missed 10 ms before the first kill. No answer was wrong, and no commit was refused.

| | Exit, s | Open, s | Longest wait, s | Until a second holds again, s |
|---|---|---|---|---|
| `kill -9`, at `1948c2b8`, five runs | 0.3 to 1.0 | 1.2 to 1.4 | 4.4 to 5.3 | 8, 8, 9, 9, 9 |
| The same at `5f1db803`, three runs | 0.3 to 0.4 | 0.9 to 1.7 | 3.4 to 5.1 | 11.6, 12.6, and not within 12.6. The queue had drained after 7 to 13 |
| A clean restart, three runs of both | 2.1 to 2.2 | 0.5 | 4.5 to 4.6 | 8, 8, 7.6 |

The earlier 11 to 12 s was the longest wait, on another machine. A node with no logs at all starts with waits of 0.5 to 0.9 s, for its cold tables.

## Not built

| Option | Why |
|---|---|
| Answering from a log's file without loading it | Only the hash chain tells this store's log from another's, and that is 40% of what is left of a load |
| A filter of each log's keys in every checkpoint | The counters of the active conversations are in every shard's log, so all would be loaded anyway |
| Hashing 16 logs' chains in the lanes of a vector | An estimated 13% of the loading threads' time |

Left to try: a checksum of each log in the manifest, which would replace the chain at a load; loading on the three cores that the open leaves idle; and keeping a log's bytes where they were read.

## The first checkpoint after a crash

It starts half a second after the open, and took that gap for the time that it had. It also read each carried part from the commit log by itself, to write it again. Now it has the usual ten seconds, and takes
a log's tail from the file, in one read, if that leads to the shard's root. The two were timed only together, with other changes between the builds, at load averages of about 140 and 110.

| Three kills each | Longest wait, s | Until the queue had drained, s |
|---|---|---|
| Before | 4.3, 4.6, 4.9 | 8, 9, 9 |
| After | 4.3, 3.7, 3.8 | 8, 7, 7 |

Most later seconds still missed 10 ms, in both. In the six seconds around a kill of the first row, loads and cold reads took 7.2 s of CPU, of which about 2.0 were hashing and 1.4 checking, copying and listing. The checkpoint took 1.2, and the open 0.7.
After the exit and the open, a limit of 4 s leaves 10 s of CPU, and the commits that are due need 4.5 of them. So it takes all three of the ideas above, or shorter logs.

## An open that waits for no flush

A crash brings back the logs that were flushed since the last checkpoint, and the open flushed them again so that reads could not pass the budget (bug 77). Now it only asks for those flushes. A read whose log
does not fit meanwhile *borrows* it: it reads a copy of its own, one such read at a time (`tree/loading.rs`).

A store of 712 MB, killed under load, on `--memory 64MiB` and 256 descriptors, with 1 ms added to each sync. Three alternating runs from copies of one directory, on four pinned cores:

| | Open, ms | Commit p99 of the next 4 s, at 5,000/s | Peak MiB |
|---|---|---|---|
| Flushes first | 662, 630, 683 | 17, 16, 14 | 132 |
| Borrows | 362, 343, 328 | 75, 81, 78 | 142 |

The 2 s that had been reported for such a store did not show here. That time depends on how long before the kill the last checkpoint was, and now does so only by the records to replay.

This was undone, since repeated crashes then passed the memory bound (bug 820). Reads still borrow where the disk has no room for the flushes.
