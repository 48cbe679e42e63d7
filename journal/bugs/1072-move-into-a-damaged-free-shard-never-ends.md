# 1072. A move into a damaged free shard never ends, and `--timeout` does not end the command

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A lone target had lost the log of a free shard. A move there stayed `incoming`, and `cluster move --timeout 5s` did not end.

**Cause.** A new copy took the first free shards, damaged or not, and the mover retried its check for ever. The command counted any time in that check as progress.

**Fix.** A new copy avoids shards that are known to be damaged. A move that fails, with such a shard in its copy at a lone end, is cancelled with the reason. The check saves its place twice a second, and the command goes by that.

**Test.** `stuck/move-into-a-damaged-free-shard-never-ends`, and for the cancel, `a_move_that_meets_damage_is_cancelled`. No test times the command out during a check.

**Cost.** One more call for each move, and two small commits a second during its check. A node of 0.4.0 does not know that call, and counts as undamaged.

**Not built.** Refusing a move out of a damaged shard in advance. One that needs none of the bad blocks is how a group is rescued.
