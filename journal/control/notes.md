# Noting each partition's position in the catalogue

## The problem

A lone node that starts on an old disk keeps its store and its epoch. So each feature guessed at a rollback by itself: a recall of letters at every start, a stub for every letter, a range of fences that marked a `born` as a lone node's, and a record that followed its groups.
Bugs 1122, 1124, 1145, 1185, 1204 and 1257 each came from one of those guesses. And old disks of a plain or a replicated partition were not noticed at all (1281).

**The rule: a sole voter shows other partitions nothing beyond the root that the catalogue has noted.** A rollback then either loses nothing that they have seen, or is noticed and becomes a revival, which the pool already handles.

## Choices

All were compared on paper, but where a test is named.

| Question | Chosen | Not chosen |
|---|---|---|
| Where to hold things back | At the two doors: each reply to another partition, and each commit sent to one | In each feature, which is how the guesses began. Calls within the partition would wait too |
| How often | At once, with one note in flight for all who wait | Ten a second, as planned. One pair's letters go a commit at a time, so they would slow to ten a second |
| When it starts | With the first start of this release. A note is an ordinary record, which a catalogue of 0.5.0 saves too | At level 5, as planned. A node would need both ways, and a run that began at level 4 would keep its marked fence |
| A disk that lacks the note | It waits, since the newer one may exist | To revive by itself would lose saved commits unasked |
| The way on | `force-recover`, for one node or three | A flag of `confirm`, which says that nothing is lost |
| A note that a recovered catalogue has lost | The list of voters is lost with it, so the node waits for `confirm`. No catalogue takes the list before the note | To ask for `confirm` whenever the note is missing would stop every upgrade. To write the note first, with no check, leaves a gap if the catalogue is recovered in between |
| Several voters | The leader checks a note that it fetched as it started, and later ones as they come | To wait for the catalogue would make every cold start depend on it |
| Old disks of a replica | They do not bid. One that was elected before it had the note answers nobody, and only reads the list | To elect them and then stop, as first built, made the newer disks look diverged (1283). To offer the list would make those look outdated |

**A machine that returns with its memory** keeps its line, and may pass the noted `seq` with other commits. A note of a commit in the run's own line, which the run does not remember offering, shows that.
The first sketch named the writer in the note. That missed a twin which had restarted, and noted the old run's last commits under a new name.

## What 0.5.0 leaves

Its disk may be old with no note to show it. So a store with any of its marked lines makes one last recall, and records that it has. Identities from those runs are doubted as before, and their letters leave stubs. All that is in the `level4` modules.
The scripts that roll back a lone node run both ways: with `upgraded`, 0.5.0 writes the disk.

## The attack

`groups-sim` puts a real store back, with and without its memory, while notes are lost, late and doubled, and the catalogue is recovered. It checks that one epoch shows one course, that a start has all that was shown, and that no sound store is stopped.
It found a hole, in about one run of twenty: a machine that is put back with its memory, and restarts before its next note, passes the noted `seq` in the same line. So a start also compares the noted root with the store's history.
With that, 1,001 seeds hold. They had 4,977 stops at a start and 2,257 while running. Two failures before that were the simulation's own: it read the note before the list, and took a late note of a later epoch for a false alarm.

On real nodes, three old disks that started without the catalogue served again after their leader had stopped, since the next leader had no note. Now every node asks until it has one, and the leader that finds out keeps its office.

A machine that returns with its memory after the catalogue was recovered does not start, so it misses no list, and only the notes below catch it. The check of the root does not work once history has ended there.

## When the catalogue goes back too

With every disk of the catalogue put back beside the node, no note was left, and a letter applied twice (1286). The guesses of 0.5.0 had covered that. A crash and a snapshot of a running node look the same, so only a witness with a position can tell them apart. All were compared on paper.

| Option | Why not |
|---|---|
| Doubt every earlier run again, as 0.5.0 | It brings back a stub for each letter (1145), and *unknown* after each plain restart (1257) |
| Wait for `confirm` if the catalogue has restarted too | Each power cut would need a person |
| Doubt earlier runs only after such a start | The doubt has no end, since a `seq` of the lost history is given anew |
| Search the receivers' marks at each start | It reads every position of the pool, and says nothing of moves or of a receiver that goes back |
| Add the note to the delivery itself | Deliveries overtake each other, so the last to be saved need not have the highest |
| **The other side takes a note, by the same `Notary`** | Chosen. Whoever was harmed by the rollback can prove it |

A sole voter has the callee note its root before it sends a delivery, and the caller before it answers one. At first that held for the steps of moves too, and a move from a node with syncs of a second never ended. Moves need no second witness: a lone node serves its deeds only once the others have vouched for them. A note that it takes needs no note but the catalogue's, and that only later.
At first a note that was taken counted as a change like any other. Each letter between two lone nodes then waited for five commits in a row, where it had waited for two: 4,000 letters missed their script's minute on a busy machine, and a full disk was kept busy by refused letters. Even one note there drew on the reserve and ended a dump, in 2 runs of 6, so a full partition takes one only for a letter that it can take too ([1934](../bugs/1934-letter-to-a-full-receiver-deletes-twice.md)).
At its start it asks all other partitions, and waits half a second. Two lone nodes that start together cannot answer each other, so it then serves, goes on asking, and says *unknown* where it would refuse a commit with letters.

A tester broke that twice within ten minutes. A note outlived its cluster in a backup, and stopped a sound node of the next one for good, so its key names the cluster. And a retired witness took its notes with it, so it leaves them to another.

What is left needs the node's and the catalogue's disks to go back, *and* the receiver to be down: a client whose answer was lost, and that is still trying, then sends its commit again, and the letter can apply twice. Waiting for all partitions would close that, and let any one outage keep a lone node from starting.

## Cost

A lone partition's letters and moves wait for one commit of the catalogue at each end, and stop while that is down. After a rollback, an identity that was put together by hand stays *unknown* where it was refused, as after a restore. A new epoch still needs a recall, or a dump of a receiver lacks a letter until it comes again (1285).
Between two lone nodes, one pair of groups passed 220 and 353 letters a second, against 758 and 835 before. Those were debug builds on a busy machine.
