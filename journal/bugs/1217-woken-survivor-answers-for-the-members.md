# 1217. Not a regression: 1132 gives a wrong answer if the old survivor was suspended

Status: fixed
Found by: the tester of the fixes of letters

**Promise.** P1, P71. Known issues admit only a stop, and 1132's entry says "No wrong value was seen".
**Trigger.** As 1132 (no catalogue, `--one-copy`, the later survivor's clock stays an hour slow), but the first survivor is suspended and woken, not rebooted.
**Seen.** A new client that names only the three true members reads `"value":null` at seq 1, for a key confirmed at seq 2. That is 10 s after its first bad read. 3 of 3 on 1c7f9c9a, 1 of 1 on cec19030.
It holds with the clock set right (1 of 1), and gives only errors after a reboot (`control`, 1 of 1).
1210's refusal is not reached: `force-recover` says "needs no recovery: … leads it" (1 of 1).
**Cause, inferred.** As 1132, the members yield to the higher era. But a woken sole voter has no doubt of its disk, so it leads, and clients are sent to it. Writes were not tried.

**Fix.** A placement names the recoveries that its own knew of. A merge finds two *disputed* if the lower era has replaced the higher's leader, and the higher neither knew of it nor has replaced a node of it.
The clocks and the operator's acts then disagree. The map records that, both eras are over, and no node serves until the operator stops one side and forces a recovery on the other.

**Not chosen.**

| Option | Why not |
|---|---|
| The side that made the replacement wins | If the replaced node was truly forced on last, its saved commits would read as absent |
| The members do not send clients on | One that names the survivor too would still read from it |
| Dispute any two recoveries that never met | With right clocks, an earlier survivor that boots would stop the later one, which 1056 forbids. What that leaves is 1240 |

**Test.** `two_recoveries_whose_order_is_in_dispute_are_both_over_until_a_third`, `a_recovery_is_not_disputed_by_one_that_it_knew_of_or_whose_node_it_replaced`, and the script.

**Cost.** A replaced node that was truly forced on last now stops too, if the nodes of an earlier recovery boot before it has replaced one of them. A placement grows by up to about 110 bytes.
A woken survivor still answers those who call it, until maps are next compared: [`--off` was not true of it](../testing/limits.md#old-nodes-that-are-named-as-off).

Script in CI: wrong/woken-survivor-answers-for-the-members
