# 1907. One commit that deleted many timed keys in a move deposed the target's leaders without end

Status: fixed
Found by: the tester of the timers' fixes

**How it showed.** A group with a name of 64 bytes had 100,000 keys with timers. While it moved, one commit deleted them. There were 51 to 63 elections in 75 s, and the move did not end. That was a debug build.

**Cause.** [The index of timers](../groups/timer-index.md) adds two deletes for each key, so the change has 300,000 operations. A mover gets each change whole. The source's leader encoded it, and the target's decoded and replayed it, each in one go on the thread that also runs replication. The leader fell silent and was deposed, and the next began the same change again. The three steps were not timed apart.

**Fix.** All three run on a thread for blocking work, from 1,024 operations or a reply of 1 MiB. The mover asks for that with `Fleet::aside`. The operations keep their order, so a mover still goes on from the place that one of 0.6.0 saved.

**Options not built.** To send a change in pieces needs a new message, and a replay must see a change's later range deletes. To count the added deletes against a commit's limits would refuse commits that 0.6.0 takes.

**Test.** `a_mover_replays_a_large_change_aside` covers the replay. Only stuck/deleting-timed-keys-in-a-move-deposes-leaders-without-end covers the encoding and decoding. It had 51 elections before the fix. After it, the move ended with none, in two runs of two.

**Cost.** Three hand-overs between threads for each large change, which were not timed. The change is still held whole in memory, as in bug 1908.
