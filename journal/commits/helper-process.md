# Mapped logs again, in a process of their own

## The problem

The fix of [bug 365](../bugs/365-frozen-disk-freezes-the-whole-node.md) made each part a `statx` and a `pwrite`. At 25,000 commits a second those
were over half of a follower's CPU. Mappings are far cheaper, but a page fault that waits for the disk holds its process's memory lock.

## The design

A helper process has the mappings, and the writer sends it each batch's parts over a socket and waits for one byte in answer.

- **It only saves time.** It answers anything unusual by exiting: a `SIGBUS`, a failed `mmap`, a missing witness. The writer then kills it, waits until it
  has gone, and writes the same parts with `pwrite`, which names the error if there is one. So there is no new way to refuse a commit.
  The same goes for a helper that is silent for 250 ms. On a frozen disk its end waits for the thaw, as a `pwrite` would.
- **It copies only into padding,** which the writer has made with `pwrite`. So a full disk shows where it did.
- **It cannot write after its writer.** The kernel kills it when the writer dies, but only after the writer's locks have gone. So it holds a lock of
  its own, which the next writer waits for. It takes that lock before it can be given any order.
- **A shortened log.** A copy past the file's last page faults. One within that page does not, but the cut has zeroed the rest of the page. So each copy
  comes with a *witness*, the last earlier byte that is not zero. That misses only a cut that took nothing but zeros. The next step or checkpoint finds that one,
  while the records still have their copies.
- **It is the program itself,** started again and caught by a constructor before `main`. So the library needs no set-up and no second file.
- **It runs only under load.** It starts after 8 batches of 8 parts or more, and ends after a second or two without one.

## Options

Three pinned copies of one core, the standard load at 25,000/s, 1 ms added to each sync, each copy on ext4 with a journal on a loop device in memory, without `lazytime`.
CPU is in µs a commit, and **includes the helper's** 1.0 to 1.3. So do `bench` and the other meters. Each row is three alternating runs.

| Busy machine, 12 s | Leader | Followers | Median ms |
|---|---|---|---|
| `statx` and `pwrite` | 25.2 to 27.0 | 21.3 to 22.8 | 4.9 to 5.5 |
| No `statx` within padding ([no-helper.patch](../patches/no-helper.patch)) | 24.2 to 27.9 | 20.3 to 21.6 | 4.8 to 5.7 |
| **The helper** | 20.9 to 23.9 | 15.4 to 16.5 | 4.4 to 5.0 |

| Quiet machine, slower in the kernel | Leader | Followers | Median ms | p99 of a usual second | p99 of the run |
|---|---|---|---|---|---|
| The helper turned off, 26 s | 31.2 to 32.2 | 25.2 to 27.9 | 7.5 to 8.0 | 11.5 to 12.5 | 21, 33, 30 |
| The helper, 60 s | 25.6 to 26.4 | 19.1 to 21.0 | 5.0 to 5.2 | 7.0 to 8.0 | 14.6, 10.1, 15.9 |

There the library, at 300,000/s for 6 s with no journal, went from 24.7–26.1 µs to 18.4–19.5, at the same median. Its p99, which a new store's first second sets in so short a run,
was worse in each pair: 65, 82 and 84 ms against 87, 168 and 96. The helper always ran second there, just after the other's files were deleted, which [slows a start](#a-new-stores-first-second).

Doing without the `statx` gains only 1 µs, since most of its cost is cache misses that the `pwrite` then takes. And a shortened log would show only at its next step.
Appends now take 2.9 µs of a follower: 1.3 to place parts and write padding, 0.5 to send them, and 1.1 in the helper, of which half is page faults.

These were only reasoned through:

| Option | Why not |
|---|---|
| Map in the node, and rely on locks for each mapping | A fault on an evicted page, an older kernel, or a `fork` still takes the process's lock. A library must not own `SIGBUS` |
| A task that shares descriptors but no memory (`clone`) | It copies the node's page tables as it starts, and keeps the node's ports and locks after a kill |
| A small program in a memfd | Policies forbid that, and monitors take it for an attack |
| Writes that leave the file's time alone | That takes a mount option, or XFS and root |
| Shared memory for the parts | The socket's two copies are about 0.4 µs a commit with their wake-ups |

## Checks

`crates/store/tests/helper.rs` and the command's `faults/helper.rs` have a killed, paused and orphaned helper, shortened logs, a frozen disk, a full one and a power loss.
The first also ran once on XFS and btrfs, as did a node under load through a freeze and a full disk, which then verified. No power was cut on those two.
Only a real disk has a helper, so the simulation does not reach this code.

One test asserted that a checkpoint fails after a cut of padding alone. On a disk of 700 MB it failed 3 runs in 50, probably because the log had been flushed for room.
It now asserts that the commit is there after a restart, which held in 75 runs on such disks, and fails without the checkpoint's check.

## A new store's first second

**This is what keeps a run of 60 s from a p99 of 10 ms, and it is not fixed.** Half of the 4,096 logs are made in the first tenth of a second. On the quiet machine each costs the kernel 42 µs to
make, 19 for its first write and 14 to map, in a traced run. One core has a third of its time to spare, so it is behind for 0.3 to 0.7 s, and that second's p99 is 37 to 114 ms.

| Tried | That second's p99 on the busy machine, ms |
|---|---|
| Before | 30, 23, 33 |
| **Pad a new log at once, start the helper sooner, map with no reservation to split, and grow segments at most fourfold** so that their zeros are written in time. Not timed apart | 25, 20, 28 |
| The first three segments filled with zeros too | 25, 17, 21. On the quiet machine 59 and 43, against 41 and 37 |
| More cores for a batch that opens logs ([wide-opens.patch](../patches/wide-opens.patch)) | On four cores 18, 11, 18 against 14, 14, 15. On two, worse |

On ext4 with no journal, making a file steps over every inode that was deleted in the last seconds. A run that follows another under the same folder names had 47 to 84 ms, and
21 to 45 under new names. We took that for the whole cause, wrongly.

What is left is to make the files ahead. Named ones would break the rule that a shard which was never written has no file. Unnamed ones (`O_TMPFILE`) save about half, unless they are also
named after the record, and then observers, rollbacks and evictions must all cope with a log that has no name.
