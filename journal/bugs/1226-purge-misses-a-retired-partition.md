# 1226. A retirement does not wait for the scour, so a purge succeeds while a retired node keeps the value

Status: fixed
Found by: the tester of the core

**Promise.** P217, P79: after a group's purge "no partition that once had the group keeps its values". The guide: "its former partition then compacts the old copy". Nothing says to wipe a retired node.

**Trigger.** A follower is down while its partition is retired, for longer than `--history`. It returns, and all three exit with 78. The group is then erased and purged.

**Seen.** 3 of 3 on fd5f8b51. Both commands exit with 0, and a table on one retired node has the value. The control, with no node down, holds 2 of 2. With `--history 4s` the control failed too, once of once, so a slow scour probably needs no fault.

**Cause.** `end_retirement` and `Controller::retire` wait for no copy, history and `Secured`, but not for the `d/` records that `scour` works through. The partition leaves the map as soon as the follower has caught up, and `compact::group` visits only those in the map.

**Fix.** A node that hears of its retirement purges its own store before it exits, if that has no range left. If it cannot, it says to wipe the directory.

**Not chosen.** To have the retirement wait for the scour would leave a follower's history, and one dead machine would keep it from ever ending.

**Limit.** A node that is down until the retirement has ended keeps its files, as a replaced one does. The manual says to wipe it.

**Test.** The script, which failed before.

**Cost.** The exit waits for that purge, for a minute at most. It was not timed.

Script in CI: secure/purge-misses-a-retired-partition
