# 1769. After a short pause, a busy client spins and saves nothing for seconds

Status: fixed
Found by: the tester of the limits

**Trigger.** A client on one core sends 7,000 commits and 35,000 reads a second, with timers. Its node has syncs of 25 ms, and is paused for 4 s.

**How it showed.** 4 of 4. The client then saved nothing in 3 to 14 of 20 seconds, while the node answered another. The control, with no timers, has no such second. Syncs of 10 ms gave 4 of 5. With quick syncs it showed only on a crowded machine. A client on four cores once refused nearly all reads for 20 s.

**Cause.** Fairly sure, from profiles. Shedding leaves many empty slots in the window of reads. `Window::peek` in `crates/client/src/window.rs` walks them all on every turn of `Pump::stream`. Reads that waited for timers are answered singly, so there are thousands of turns.

**Fix.** `next_index` always rests on a request or at the end, so each gap is passed once on a stream, and `peek` looks at one slot.

**Elsewhere.** The look for reads to hedge had the same fault. Behind one stuck read, it walked all that were answered since, every 3 ms. It now passes them once.

**Test.** `no_gap_is_ever_left_before_the_next_request` drives a window at random beside a model, and failed before the fix. The script holds. But it often misses its fault, and did in the one run of the old build beside it, so it adds little.

**Cost.** None.
