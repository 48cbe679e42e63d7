# 1795. With many holds, a move stalled a partition's other groups

Status: fixed
Found by: the tester of the limits

**How it showed.** With 3,000 holds, a move into the partition took its commits' median from 1 ms to 27.

**Cause.** A node dropped its view of the deeds and holds at any write to their shard, where a mover saves its progress with each commit. Every caller then read all holds again, side by side.

**Fix.** The store notes the last change under `s/`, which is all that a view has. One caller builds the next view, and the others wait for it.

**Left.** Each `set` or `remove` still has all holds read once.

**Test.** `a_movers_progress_outdates_no_view_of_the_holds` in `testing/groups-sim/tests/storms/legal.rs`. The script now puts a key in each group first, for bug 1811. In one run of a debug build on a busy machine, the median was 6 ms with the holds and 4 ms without, and the node's CPU time 5.5 s and 5.8 s.

**Cost.** A look at the keys of each commit that writes to the deeds' shard.
