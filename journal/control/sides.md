# Which of two recoveries stands

## The problem

Release 0.5.0 drew a recovery's era from the wall clock, and let the higher era win. Two more rules compared the times of departures, to call a recovery *abandoned* or *disputed*.
A slow clock gave a wrong read (`bugs/1240`) or a stop (`bugs/1132`). And `force-recover` looked only at the nodes of the placement that had won, so it passed over the other side's commits (`bugs/1252`, `bugs/1262`).

[No message can order two recoveries that never met](../testing/limits.md#two-recoveries-that-never-met). So the choice is between a guess and a stop.

## The choice

A recovery writes a *lineage* in its log entry: the eras that its survivor had heard of. It ends those and no others. Every node keeps the set of histories that nothing has ended, and the sets merge in hellos, in the map and through the catalogue's list.
With two in the set, a node enters an era that no log has. That is on its disk at once, and no rule of elections had to change.

| Option | Verdict |
|---|---|
| Keep the lineage in the map only, and stop both sides there. A study tried it | 1262 held 3 of 3, but 1240 still gave a wrong read in 3 of 10: the woken node answered before gossip reached it. The map is also written after the leader serves, and the simulation has none |
| One `rival` era beside the placement, as 0.5.0 has | A third recovery that knows only one of the two drops the other. A set has no such case |
| **The lineage in the log and in hellos, and a roll call after a suspension** | Chosen |
| With a catalogue, refuse a recovery until that has saved its era | Not built. It would forbid recoveries while the catalogue is down, and add nothing: a woken survivor answers until it hears of the other either way. The catalogue only refuses a list whose lineage does not end the one that it holds |
| Let a side that has saved nothing give way | Only it knows that, and the others cannot take back a term |

A history that a recovery names may still go on, since `--off` can be false. That loss was accepted. But if it then replaces the survivor, the operator has plainly gone on with it, so the two are disputed.
A survivor that had been replaced *before* its recovery looks the same, and so stops too when a lost node returns. A catalogue settles that: once it has the recovery's list, it gives no earlier history a lease.

Backups never meet the other side, but they read its map in the lease. If that is disputed with their own they fork, whichever epoch is higher.

A recreation has no log in common with the one before, so it names generations in the map (`bugs/1263`). Its number still comes from the clock. Clients and backups compare generations, and with random ones half of the second recreations would be refused by both, though the first never returns.
I took it that the clock would at least keep the numbers apart. It does not, so each recreation also has a random *birth*, which is what later ones name (`bugs/1266`).

## What the attack found

`sides::once_two_sides_meet_no_read_lacks_a_commit_that_no_recovery_gave_up` forces, replaces, suspends and revives at random. Its judge knows only which nodes could have heard of which era. The first design passed 60 seeds, and failed in 1,500.

| Seeds | Fault | Cure |
|---|---|---|
| 564, 894, 1250 | **A wrong read.** A side knew that it had been ended, and served on. Only a dispute or a peer's term stopped a node, and it ignores the terms of nodes that it has removed | Any known lineage raises the lowest era that may serve |
| 1190 | The command had to be run twice. A recovery that knew only another's era dropped, for a moment, what that other had ended | A side that is ended ends no other |
| 602, 686, 1422, 1450 | The same. A side's removals were forgotten once it was ended, so the next survivor's own removal was news again | A removal that the survivor has heard of from anyone is no news |

With those cures 2,000 seeds pass. Without the roll call, or if the higher era stands, the 60 of CI fail. The script of 1240 held 20 of 20 runs, five of them with a catalogue that was down.

The older scripts found two wrong guesses. I removed the rule that passes over a lost node which has returned to a running recovery, and an ordinary second recovery then needed `--keep`. And a recovery that had waited out the leases was disputed by the nodes that it had fenced.

## A survivor that has saved nothing

A replaced survivor that booted stopped a healthy partition, even if it had never taken a commit (`bugs/1792`).

| Option | Verdict |
|---|---|
| The catalogue's list decides | Unsafe. The survivor may have been forced on last, while the listed side and the catalogue were down, and have the latest commits |
| Its side travels with a mark that it is empty, and gives way | Unsafe. The mark may be out of date, so a side that has heard of it would read without its commits, where it now stops |
| **It asks before it speaks, and stays off** | Chosen. Nobody is told anything, so no rule of the sides changes |

It gives way only if the other side knew every history before its recovery, since an earlier recovery of its own may have commits. And a member of that side must answer, so that a survivor still starts if that side is lost.
A survivor that is running has no such moment before it speaks, and still stops both sides.

## Cost

- Where the clocks were right, 0.5.0 let one side go on unaided. Now an old survivor that boots stops the partition until one command, which starts a new epoch.
- A second recovery that has not heard of the first forks the scheduled backups until a `--take-over`.
- A hello has the set, which is one byte with no recovery and no replacement. Nothing is added to entries or heartbeats.
- Until level 5 is saved, recoveries have no lineage and go by the clocks, from each crate's `level4/recoveries.rs`. Two of those are still ranked by number afterward.
