# Background work in idle time

**Decision: not built.** Background work keeps its low `nice`, its slices and its governor.

The [study of the tail](production-setting.md) proposed that flushes, checkpoints and scrubs run only while a core has nothing else to do. Two ways were tried.

## The kernel's idle class

A thread needs no privilege to enter `SCHED_IDLE`, but needs one to leave it, so a flush that falls behind could not be hurried. It could also be put aside while it holds a lock that a commit needs.
So the work stayed in the ordinary class, and waited before each slice for a *sentinel* in the idle class, which held no lock.

That fails at the process's end. After `kill -9`, the last thread to run gives back all the memory and closes the files, and the idle one is the last.
A process of 500 MB beside one busy process took 0.12 s to end, and over 15 s with one sleeping thread in the idle class, twice each. Until then a node's lock and port are taken. **So no thread of a node may be in that class.**

## Yielding until a lull

Before each slice of 250 µs, a background thread yields until a yield comes back at once, or until its patience of up to 8 ms ends. The patience shrinks to nothing as the work falls behind, so nothing starves.
It is [lulls.patch](../patches/lulls.patch), with its switch `X_LULL`.

These are single runs of 20 s in the production setting, on a quiet host. Waits are in ms, after the first five seconds.

| | With lulls | Without |
|---|---|---|
| `standard`, one core, 25,000/s: p99, p99.9 | 10.7, 18.7 | 6.9, 9.0 |
| The same: the median second's p99 | 7.4 | 6.5 |
| The same: µs a commit, leader and follower | 26.2, 21.4 | 24.7, 19.1 |
| `customer`, two cores, 40,000/s: the median second's p99 | 9.9 | 7.8 |

Five more runs on one core had lulls and other batches. Their median seconds had 6.6 to 7.0. So nothing was gained, and the yields cost CPU. Such short runs have few flushes, so longer ones might judge otherwise.
It was never tried under a CPU quota or beside a busy neighbour.
