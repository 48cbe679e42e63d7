# 1263. With a slow clock, an earlier recreation answers for a later one

Status: fixed
Found by: the fixer of 1240

**How it shows.** A partition is recreated, and goes down with every node that heard of that. It is recreated again through a node that was off, by a clock that is an hour slow, and saves a key. When the others boot, the second's node exits, and the first calls that key absent. 1 of 1.

**Cause.** A generation's number comes from the clock, and the higher one stood.

**Fix.** A recreation or a restore names the generations that it knew of. If the higher does not name the lower, the lower exits as before, and the higher serves nothing until `force-recover --keep`. Their backups fork. The clock now only keeps the numbers apart ([sides](../control/sides.md)).
This left gaps: 1266, 1267 and 1268.

**Test.** `wrong/earlier-recreation-answers-for-a-later-one`, also with `right-clock`, and the tests of `generations.rs`.

**Cost.** One atomic load for each read and commit. Such a pair stops its partition with right clocks too.
