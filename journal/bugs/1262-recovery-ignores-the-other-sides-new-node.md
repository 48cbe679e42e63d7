# 1262. Not a regression (the rest of 1252): `force-recover` passes over the very node in `--addr`, if it joined on the other side

Status: fixed
Found by: the tester of the last record

**Promise.** failures.md: `force-recover` "refuses if an earlier forced recovery has parted the nodes that answer, and names each side".

**Trigger.** A lagging node A is forced on, and dies. B and C are mended, replace C with D, and save a commit. B dies, and A boots. The operator runs `force-recover --addr D --off B,C --one-copy --accept-data-loss`.

**Seen.** 3 of 3 on 43c5d80d, and 1 of 1 on fd5f8b51. It exits with 0, A leads from seq 1, and the confirmed key reads as absent, while D runs. The control, with no replacement, refuses (1 of 1).

**Cause, by reading.** `check_sides` (cc4a9f1e) asks the hosts and `former` of the merged placement, which is A's. D is in neither. The seeds, and the hosts of the seed's own placement, are still not asked.

**Fix.** `force-recover` and `confirm` ask the seeds, and every address that any node which answers has for the partition, in its map or its log. They group those nodes by the eras of their logs, and `force-recover` needs `--keep NODE` unless one side has all ([sides](../control/sides.md)).

**Test.** `lose/recovery-ignores-the-other-sides-new-node`, which now also follows the refusal with `--keep`, and reads the commit.

**Cost.** One more round of calls for each ring of nodes that the search finds. A silent node delays it by 5 s.
