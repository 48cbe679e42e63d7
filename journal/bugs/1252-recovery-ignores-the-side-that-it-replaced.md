# 1252. Not a regression (the rest of 1216): a forced recovery silently passes over a node that answers, if the other side replaced it

Status: open
Found by: the tester of the fixes of moves and recoveries

**Promise.** failures.md: `force-recover` "refuses if an earlier forced recovery has parted the nodes that answer, and names each side".

**Trigger.** No catalogue, and right clocks. As 1216, but the forced node A replaces B with D before both die. B and C are mended, and save a commit. C dies, and A boots. The operator runs `force-recover --addr B --off C,D`. As in 1216, nodes once named as off were started again.

**Seen.** Exit 0, with nothing on stderr. A leads from seq 1, and the confirmed key reads as absent. B still runs, was the command's only seed, and was not named as off. `cluster status` reports no problem of B, before or after. 3 of 3 on ee44c922, and 2 of 2 on fd5f8b51. With `control` (C was replaced) it refuses, and the commit is kept, 2 of 2.

**Cause, by reading.** `recover` surveys only the hosts of the merged placement, which is A's. So `check_one_recovery` never sees B, nor does the check of `--off`. It should also ask the seeds and `placement.former`. `confirm` surveys likewise (not tried).

Expected to fail: lose/recovery-ignores-the-side-that-it-replaced
