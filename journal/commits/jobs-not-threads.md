# The store is jobs, not threads

## The problem

The store had to be fast on 32 cores, lean on one, and replay exactly from a seed. A pipeline of
long-lived threads joined by channels gives the first and neither of the others: six hand-offs a batch
are six wake-ups, and a thread that blocks cannot be simulated without replacing the threads.

## Options

| Option | Why not, or why |
|---|---|
| A thread for each stage | Not built. A simulation would have needed its own driver, and so would not have run the real one |
| A state machine with no I/O, and two drivers | Not built. Checkpoints, flushes and rollback would each have been written as requests and replies, and the threaded driver, where the races are, would again not be simulated |
| `async` on our own executor | Not built. Disk calls block anyway, and a future that is dropped half way is one more way to tear a commit |
| Jobs that run to completion, on an injected scheduler | Chosen |

`pipeline/state.rs` decides which stage may run and does no I/O. A job that ends a stage takes the next
task itself, so at low load a batch goes from order to reply on one thread with one wake-up. Work that
must be spread uses `fan_out`: whoever finishes last carries on, and no job ever waits for another. A
simulation is then just a scheduler that runs the same closures one at a time.

No pool library fitted. `rayon` spins, which an idle node cannot afford, and `blocking` is one global
pool, where a checkpoint's syncs would queue in front of a commit. `env/threads.rs` is 160 lines.

## What it does not test

A simulation interleaves jobs, and disk calls through hooks, but not two jobs' instructions. Races on a
lock are left to the tests with real processes.

## What went wrong

- The first `fan_out` continuation ran the next stage directly. Under load that nests without end, since
  there is always a next batch. It now starts a new job.
- Going on to the next stage inline would have hidden every order but one from the simulation, so under
  a simulated scheduler each stage is a job of its own.
