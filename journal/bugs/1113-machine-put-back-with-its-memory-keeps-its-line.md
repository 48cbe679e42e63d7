# 1113. A machine that is put back with its memory passes for its own later state

Status: fixed
Found by: the review of stated limits, as the rest of 22 and 405

**Trigger.** A running machine goes back to before its last backup, with its memory. It passes that backup's `seq`, and writes each shard that the lost commits wrote. Its history ends before a backup is tried. Its clock went back too, or its dates have been thinned.

**Seen.** The backup is made with a gap, and no fork is reported. Fixed random numbers stand for the memory. It was not run on a real virtual machine.

**Cause.** A [line](../storage/lines.md) is drawn at an open or an election, and such a machine has neither. Notes in the node's directory and in the user's home showed only some rollbacks, since a missing note proved nothing.

**Fix.** Each backup has the store keep a [landmark](../backups/landmarks.md), and the next needs history or that landmark. All three kinds of note are gone.

**Test.** `a_machine_that_was_put_back_with_its_memory_and_clock_is_refused` was the expected failure. `rollbacks.rs` runs one past twice, with the same clock and random numbers, and then two courses. It also checks that a sound store never forks.

**Cost.** A backup of a busy lone store waits for the node's next tick, up to 100 ms, and uses one of its 65,536 lines. A manifest has 8 more bytes for each line. After a backup of a paused node, the next forks if history no longer reaches it.

**Not covered.** A backup of 0.5.0 has no landmark, so the first one after it goes by lines, shard roots and dates. So do those of a partition with several voters, and those by hand of a sole survivor.

Script in CI: lose/machine-that-went-back-joins-backups-by-hand
