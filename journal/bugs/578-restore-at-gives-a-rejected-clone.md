# 578. `restore --at` gave a clone that a take-over had rejected

Status: fixed
Found by: a tester, who only read it

**How it showed.** A clone made backup 2, and the original settled the fork with backup 3. `--at` a time before backup 2 gave the clone's value, with no warning. `--seq` was right.

**Cause.** `--at` follows the clock into earlier lines. That suits a line that a restore ended. A clone's ran beside the chosen one.

**Fix.** If a later line is of the same epoch, or settled a fork, its store must have had the same root at that time. It shows that by having passed through the whole backup,
or by the root in its own history. Otherwise `--at` refuses, and names the `--backup` and `--seq` of the displaced root.

**Not chosen.** To answer from the chosen line. After a rollback, which looks the same, that gives a root that the store had long left at that time.

**Test.** `a_time_gives_no_root_of_a_copy_that_was_rejected`. Script: wrong/restore-at-gives-a-rejected-clone. Both fail without the fix.

**Cost.** After the take-over of a store that cannot show its descent ([582](582-sound-store-must-take-its-place-over.md)), earlier times are refused too.
