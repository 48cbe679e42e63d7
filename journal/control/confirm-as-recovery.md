# Should `cluster confirm` start an epoch?

## The problem

An operator who confirms an old disk by mistake lets it give used `seq`s to new commits, in the same epoch. The proposal was to make every confirmation a forced recovery.

## The trial

`confirm-as-recovery.patch` has the voter with the most complete log bid with a charter: the same members, in a new era and epoch. Of the 66 tests of `cluster-sim` on old logs, growth, catalogues and storms, 10 then failed.

| Tests | Why |
|---|---|
| 7 of `old_logs` | **It is less safe.** A recovery ends the history that it names, so the old disk deposes the true members and goes on serving. Today it stops when it hears of them, and they go on unaided. A charter also overrules a witness of lost commits |
| 2 of `catalogue` | They require that a right confirmation keeps the epoch |
| The storm with an operator who confirms | Not traced. Its clients and its judge expect one epoch |

Two more designs were weighed, and not built.

| Option | Why not |
|---|---|
| A recovery that is [disputed](sides.md) by any node of its old era with more commits | It would be as safe as today, but a wrong confirmation would stop the true members too |
| A new epoch with no new era | Backups go to the higher epoch, so the old disk would take them from the true members |

## The choice

`confirm` keeps its epoch. Every design makes each *right* confirmation restart all clients, feeds and observers, and the catalogue's own would drop every list of voters.
Against that, a wrong one already shows to those who have seen the lost commits: clients and cursors carry the [line](../storage/lines.md) of their `seq`, and `wrong/confirm-lets-an-old-disk-lead-in-its-epoch` holds.
A caller that keeps only an epoch and a `seq` is not told. The first of those two designs is the one to build if that comes to matter.
