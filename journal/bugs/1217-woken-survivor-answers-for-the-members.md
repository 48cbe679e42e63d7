# 1217. Not a regression: 1132 gives a wrong answer if the old survivor was suspended

Status: open
Found by: the tester of the fixes of letters

**Promise.** P1, P71. Known issues admit only a stop, and 1132's entry says "No wrong value was seen".
**Trigger.** As 1132 (no catalogue, `--one-copy`, the later survivor's clock stays an hour slow), but the first survivor is suspended and woken, not rebooted.
**Seen.** A new client that names only the three true members reads `"value":null` at seq 1, for a key confirmed at seq 2. That is 10 s after its first bad read. 3 of 3 on 1c7f9c9a, 1 of 1 on cec19030.
It holds with the clock set right (1 of 1), and gives only errors after a reboot (`control`, 1 of 1).
1210's refusal is not reached: `force-recover` says "needs no recovery: … leads it" (1 of 1).
**Cause, inferred.** As 1132, the members yield to the higher era. But a woken sole voter has no doubt of its disk, so it leads, and clients are sent to it. Writes were not tried.

Expected to fail: wrong/woken-survivor-answers-for-the-members
