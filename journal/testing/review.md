# A review by reading

## The problem

The simulation runs each job whole, on a disk and a network that are our own beliefs. So it cannot see two threads in
one function, a system call that does less than we think, or a request that is legal and too expensive. This review
read for those: the store's pipeline, log, checkpoints, maintenance and disk layer, the server, and the replica's use
of the Raft library. It was made by a model that wrote none of that code.

## What was found

"Shown" means that the new test was run on the old code, and failed.

| Bug | Harm | Fix | Shown |
|---|---|---|---|
| `compact` blanked the end of the commit log with no guard against closing | **Lost saved commits**, if the directory was opened again just then, as a replica's is | It holds the guard that closing waits for | yes |
| Calls that waited for room to be received filled their connection's HTTP/2 window, so those with room could not finish | 64 calls of 8 MiB on one connection took 90 s, and held all the node's room for large messages | Those that wait give way after 250 ms. Now 0.5 s | yes |
| A refusal whose answer was lost in a restart ran again, behind another client's later commit | A stream out of order | See below | no |
| Each `add` looked at each earlier range delete of its commit | 50,000 of each held all commits for over 25 s | The tree's index of range deletes. Now 0.4 s, JSON included | yes |
| A commit could read one large value 100,000 times | The same stall, where the value is copied | A limit of 1 GiB read | yes |
| Parked commits left the queue's byte count, and a batch could take one from every row | Memory without bound | They count, and a batch takes 4 MiB of them | yes |
| A callback that panicked ended the process. One that waited for the store hung it | | The panic is caught, and the wait is an error | the panic |
| A checkpoint opened a log again after its flush, and kept the handle | Deleted values stayed on disk after `compact` | Retiring a log closes it | yes |
| A rollback's cut of a shard log was never synced | One failed write and a power loss left refused bytes in a flushed log | The next checkpoint syncs it | yes |
| Each read stream could hold 32 unread answers of any size | Memory without bound | 32 MiB a stream and 256 MiB a node. An answer with no room is dropped, and read again when there is some | no |
| 200,000 scans of one-byte keys fit the byte limit | Gigabytes for one request, by arithmetic | A request's scans share 2²⁰ entries | no |
| A `Compact` call that timed out kept its thread | Retries took every blocking thread | The work holds its turn, not the caller | no |
| No `fallocate` meant no recovery after a crash | | Zeros are written. Tested on ramfs | no |
| A forked child shares open-file-description locks | A closed store stayed locked, and looked live | Unlock, then close | no |
| `EINTR` failed a batch, and a refused thread ended the process | | Retry; go on with the threads there are | no test |

## Refusals and order

A refusal is not on disk. Only a later saved commit of the same client stops it from running when it is sent again.

| Option | Verdict |
|---|---|
| The client waits at each change of name | One commit a round trip for mixed identities. Not built |
| A refusal ends the stream | On a full disk, one refusal for each reconnection, and the rest time out as *unknown*. Not built |
| After a refusal, the store fences another client's commit only if it would apply | Chosen. It costs nothing until something is refused, and needs no change in any client |

## Stress

`testing/sim/tests/store/stress.rs` runs six committers with retries, two readers, an observer, compactions,
checkpoints and disk errors on real threads and a real directory, while the store is closed and opened under them. The
simulation's ledger judges it. 6,600 runs (600 on ext4, the rest on tmpfs; seven minutes) found nothing. It was first
run after the fixes to the store, and windows as narrow as the first bug's need a test that holds a thread still.

## One read stream on several tasks

A stream's reads were answered by one task. A batch of over 64 is now shared among up to eight. Under the customer's
load for 60 s, with both builds running side by side on an overloaded machine, the median read went from 5.5 s to 47 ms.
Neither build kept up there. Run apart, at different loads, the old build sent everything once and the new one fell
behind twice. So this still needs a quiet machine.

## Checks that had been loosened

| Check | Verdict |
|---|---|
| The search for traces passed over flushed logs and carried parts | Too loose: it hid the unsynced cut. It now does so only in runs with many faults |
| A checkpoint's bytes may grow by one for each shard | Fair. A second level of pages would remove it, and change the format |
| A clean reopen was not tried after a power loss | It passes, and is now tried both ways |
| A damage error may lead with the neighbouring segment | Fair: it must still name the harmed file |
| The failure sweep took any `Unavailable` | Now only the two that a disk error causes |

## Read, with nothing found

- The order of locks. No cycle, and no lost wake-up in the pools, the stages or closing.
- `fdatasync` errors with two handles on a file, renames and directory syncs, a reader's locks, and stray files.
- Raft 0.7's demands on persistence and on a new leader's log. Leading twice in one term corrupts the store's log, as
  a test showed, but the replica never does it, and `lead` says so.
- S3. The library pages listings, and retries a conditional put on 409. Packs are tens of megabytes, so none needs parts.

## Left as it is

- **Large commits delay small ones.** Batches are saved in order, and writing and syncing 8 MiB alone took 12 ms here
  (7 to 32), before any hashing or copying. To get past that, a part must reach the disk before it has a `seq`, which
  its entries' checksums cover.
- **A commit with 100,000 conditions** took 0.2 to 0.6 s, with the tables in the page cache. If its blocks outgrow the
  store's cache, the order stage reads them again itself, and other commits wait for that disk.
- **Up to 128 cold reads build their answers at once**, before any has asked for room.

## A second review

Again by a model that had written none of the code, and aimed at what the first left or did not read.

| Bug | Harm | Fix | Shown |
|---|---|---|---|
| A status quoted a whole key, and gRPC carries it in a header | A conflict on a 4 KiB binary key made a 19 KB header, over gRPC's limit of 16 KiB. Python reported "Stream removed" | Long messages lose their middle | yes |
| Three slow senders held all the room for large messages | Every batch over 16 KiB waited up to 30 s | See below | yes |
| Over 131,072 failed clients were forgotten only with an empty pipeline | Under load, never. Each batch looked them all over | Each entry knows its client's last batch | no |
| A `carry_cap` below one batch was accepted | Its parts are synced one by one, so the next batch is full too | At least 4 MiB | no |
| `force-recover` took a node that was opening its store for one that holds nothing | It could leave out the most complete log | It waits up to 20 s | no |
| A topology file in UTF-16 was refused, and a config file was not | | One reader | yes |

`sync_file_range` with `WAIT_AFTER` takes the file's write error, so the sync that follows succeeds. Both callers handled
that, but no test could show it. The simulated disk now does the same, and a sweep fails each write-back. Its first form
missed a planted bug: a compaction made its table from the page cache, and so hid the hole in the log.

### Slow senders

| Option | Verdict |
|---|---|
| Take room as the bytes come | Senders that are all half done then wait for each other, and need a reserve that the slow ones can hold again |
| Drop any sender below a rate, while others wait | On a link that is slow for all, none ever finishes |
| The same, but one slow sender may stay | Chosen, with separate room for messages of an ordinary batch's size |

### Three changed tests

| Test | Verdict |
|---|---|
| The format-1 store is opened with a history that never expires | Right, but nothing then opened it with the defaults. It now does both |
| `a_stopped_node_is_named` listens on 127.0.0.2 | As strict |
| The rig counts stale lines only before a partition's first fault | Weaker: an observer that stayed stale after a failover did not show. That now breaks the run |

### The reviewer's own tests

Each fix was taken out again, to see its test fail. One test of a client that outlives its nodes passed all the same, because
the proxy that stood for a dead node kept its open connections. An older test had the same flaw. The storms also never took
the quick read paths that a node tries first, since the simulated disk said that nothing was resident.

### Also read, with nothing found

- `F_OFD_GETLK` reports any one conflicting lock, and the watermark's ranges have gaps. The clock runs during a suspend.
- The `member` and `map` files are synced, renamed, and their directory synced.
- tonic's 4 MiB limit is raised wherever a message can pass it, and the map of 1,000 nodes is far below it.
- Request, config and topology files in about a hundred forms. Each was read rightly, or refused with its cause.
- The systemd unit's command line serves, stops and restarts as an unprivileged user with no new privileges, a read-only
  root, and a private `/tmp` and `/dev`. Those were set up by hand: it has not been run under systemd itself.

No copy of the RustSec database was within reach, so advisories are still unchecked.

## A reading of 0.2.0

Again by a model that wrote none of it, and again for ways to lose data, answer wrongly or get stuck.

| Bug | Harm | Fix | Shown |
|---|---|---|---|
| Neither an expiry nor a refusal returns a root, and only a returned root frees space | A full disk that got only puts stayed full for ever, with every key expired | It takes [the put that follows an expiry](../groups/retention.md) | yes |
| `cluster restore` took silence from the old nodes to mean that they were gone | A drill under the same name ended the real cluster's backups | The old name needs `--take-over` | no |
| A write to a backup's folder made any missing parents | After an unmount, backups went on, on the disk beneath, and were not overdue | A write makes only the one directory inside the place | once, by a race in an older test |

The put after an expiry was first lent from the upper half of the floor. A store that had crashed while full stood below that, and stayed
stuck. It now goes as low as any put may.

The full-disk test on tmpfs failed in 2 of 140 runs on a busy machine, and in none of 168 on a quieter one. In both, and in no run that passed, the
reserve was gone when the filler ended: the node had seen the disk fill, had given its reserve up, and the filler had taken that too.
The guarantees exclude that, so the node is now paused while the disk is filled.

### Left as it is

- A node gives up its reserve as soon as its background work sees a full disk, and not when a delete first needs it. So a program
  that keeps writing takes the reserve sooner than it has to.
- Commits of 0.1.0 have their dates for ages. One that was saved under a clock that was behind could expire early. [Since fixed](../groups/clocks.md#what-the-first-release-saved), to 3%.
- If something else takes the last eighth of the floor, expired keys still wait for an empty commit.

### Read, with nothing found

Windows and padding against cuts, rollbacks and evicted handles. Floors through flushes and merges, rules that change under a slice,
and loaded keys. Purging. Dismantling. Growth. Shared scans, which never cross a barrier, and hedges, which each take their own.
The Python client's groups through partial answers. Leases and pruning. Sweeps and sealed runs were only skimmed.
