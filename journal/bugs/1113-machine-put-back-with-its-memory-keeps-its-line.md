# 1113. A machine that is put back with its memory passes for its own later state

Status: partly fixed
Found by: the review of stated limits, as the rest of 22 and 405

- **Trigger:** a running machine goes back to before its last backup, with its memory. It passes that backup's `seq`, and writes each shard that the lost commits wrote. Its history ends before a backup is tried. Its clock went back too, or its dates have been thinned.
- **Seen:** in a simulation, the backup is made with a gap, and no fork is reported. A fixed random source stands for the memory. With a new line, the same backup is refused. It was not run on a real virtual machine.
- **Cause:** a [line](../lines.md) is drawn at an open or an election, and such a machine has neither.

**Fixed for a schedule.** A node notes each backup in its directory before its lease tells of it. A lone node whose own lease is ahead of that note has been put back. Its next backup then forks the place, unless history proves its descent.
That costs one small synced write for each backup. `a_node_that_has_forgotten_its_last_backup_and_its_history_forks_the_place` puts only the note back, since no test can put a process back.

**Fixed for a backup by hand,** by a second reader's way out. Before its record, it adds a notch to a file in its user's home, and the record names the file and the notch. The same file without that notch is from before the backup.
A counter would not do, since backups to other places raise it again. A file for each place would pile up. `lose/machine-that-went-back-joins-backups-by-hand` puts only that file back, and failed before.

**Cost.** Two syncs and 8 bytes for each such backup, not timed. A home that is restored by itself forks the place if history has a gap then.

**What is left.** A backup by hand [that keeps nothing on the machine](../limits.md#a-machine-that-goes-back-with-its-memory), as in a new container or as another user, or a return to before its user's first backup. The simulation is such a case, since its user's files stay as they were.
And a schedule's, if the machine goes back to before its first lease, or in the moment between a backup and its lease, or its disk was too full for the note.

Script in CI: lose/machine-that-went-back-joins-backups-by-hand

Known issue: a lone machine that is rolled back together with its memory can pass for its own later state in its backups, if none is tried while its history lasts. That takes a snapshot from before its first backup, or backups by hand that keep no home on it. Use `--backup-to`.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Fork whenever history cannot prove descent | Every purge or gap would need `--take-over` |
| A new line every few minutes | It misses a shorter lost stretch, and uses up the 65,536 lines, after which sound stores are refused (582) |
| A new line when the wall clock steps | It misses a machine whose clock goes back with it |
| A new line when the hypervisor's generation id changes | The best lead, but only some hypervisors have one, and it needs virtual machines to test |
| Each backup has the store keep that root | Exact, but a backup only reads its directory, and any replica may make the next one |

Expected to fail: `crates/backup/tests/backup/lineage.rs::a_machine_that_was_put_back_with_its_memory_and_clock_is_refused`
