# 1171. Manuals kill leaves a lone node that will not upgrade

Status: open
Found by: the tester of upgrades and alerts

**Promise.** P89, P346. Step 4 of operations.md#upgrade: kill the nodes and start them, and "clients retry through a shorter pause than a clean stop's". That step covers lone nodes too.

**Trigger.** That step, on a busy lone node of 0.2.0 or 0.3.0. No disk fault: SIGKILL cuts a record's write short.

**Seen.** The new build exits 1: "commits/... is damaged ... torn or garbled ... repair it from a peer or restore a backup". The shipped unit would restart it for ever. Lone stores: 13 of 60 kills (0.2.0), 7 and 13 of 60 (0.3.0, commits of 200 kB), 3 of 60 (commits of 1 kB), and 0 of 120 from 0.4.0. The script fails 3 of 3, at upgrade 2, 5 and 16. The control (SIGTERM) holds for 40.
The refusal is the recorded cost of 919, and failures.md has it under damaged logs. But the upgrade's own step causes it, neither the steps nor the changelog warn, and the error points to a restore or `salvage` (new epoch, no history), not to the harmless way: start the old release once, and stop it.

**Cause.** `check_none_begun` (crates/store/src/log/reader.rs), beside a manual that says to kill. A fix could be to stop lone nodes in order, and to give that way out in the error.

Expected to fail: stuck/manuals-kill-leaves-a-lone-node-that-will-not-upgrade
