# 1252. Not a regression (the rest of 1216): a forced recovery silently passes over a node that answers, if the other side replaced it

Status: fixed
Found by: the tester of the fixes of moves and recoveries

**Promise.** failures.md: `force-recover` "refuses if an earlier forced recovery has parted the nodes that answer, and names each side".

**Trigger.** No catalogue, and right clocks. As 1216, but the forced node A replaces B with D before both die. B and C are mended, and save a commit. C dies, and A boots. The operator runs `force-recover --addr B --off C,D`. As in 1216, nodes once named as off were started again.

**Seen.** Exit 0, with nothing on stderr. A leads from seq 1, and the confirmed key reads as absent. B still runs, was the command's only seed, and was not named as off. `cluster status` reports no problem of B, before or after. 3 of 3 on ee44c922, and 2 of 2 on fd5f8b51. With `control` (C was replaced) it refuses, and the commit is kept, 2 of 2.

**Cause, by reading.** `recover` surveys only the hosts of the merged placement, which is A's. So `check_one_recovery` never sees B, nor does the check of `--off`. It should also ask the seeds and `placement.former`. `confirm` surveys likewise (not tried).

**Fix.** `force-recover` and `confirm` also ask the nodes that have left, and refuse if one runs with a log from before the recovery. The script shows that with `refusal`.

**The rest.** If B had learned A's map, the command did not find it, and if it had heard A's side call it removed, it refused to be forced. Now the search takes every node that has a seat, whatever the map says. A removal bars a recovery only if it is from the node's own era. The kept node's log gives the members ([sides](../control/sides.md)).

**Test.** `lose/recovery-ignores-the-side-that-it-replaced`, with no argument, `refusal` and `keep`.

**Cost.** A silent former node delays both commands by one timeout.
