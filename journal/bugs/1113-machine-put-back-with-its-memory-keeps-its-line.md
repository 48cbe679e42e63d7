# 1113. A machine that is put back with its memory passes for its own later state

Status: partly fixed
Found by: the review of stated limits, as the rest of 22 and 405

- **Trigger:** a running machine goes back to before its last backup, with its memory. It passes that backup's `seq`, and writes each shard that the lost commits wrote. Its history ends before a backup is tried. Its clock went back too, or its dates have been thinned.
- **Seen:** in a simulation, the backup is made with a gap, and no fork is reported. A fixed random source stands for the memory. With a new line, the same backup is refused. It was not run on a real virtual machine.
- **Cause:** a [line](../lines.md) is drawn at an open or an election, and such a machine has neither.

**Fixed for a schedule.** A node notes each backup in its directory before its lease tells of it. A lone node whose own lease is ahead of that note has been put back. Its next backup then forks the place, unless history proves its descent.
That costs one small synced write for each backup. `a_node_that_has_forgotten_its_last_backup_and_its_history_forks_the_place` puts only the note back, since no test can put a process back.

**What is left.** A backup by hand, which [no store can remember](../limits.md#a-machine-that-goes-back-with-its-memory). And a schedule's, if the machine goes back to before its first lease, or in the moment between a backup and its lease, or its disk was too full for the note.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Fork whenever history cannot prove descent | Every purge or gap would need `--take-over` |
| A new line every few minutes | It misses a shorter lost stretch, and uses up the 65,536 lines, after which sound stores are refused (582) |
| A new line when the wall clock steps | It misses a machine whose clock goes back with it |
| A new line when the hypervisor's generation id changes | The best lead, but only some hypervisors have one, and it needs virtual machines to test |
| Each backup has the store keep that root | Exact, but a backup only reads its directory, and any replica may make the next one |

Expected to fail: `crates/backup/tests/backup/lineage.rs::a_machine_that_was_put_back_with_its_memory_and_clock_is_refused`
