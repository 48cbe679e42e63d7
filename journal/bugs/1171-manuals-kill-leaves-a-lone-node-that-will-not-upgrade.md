# 1171. Manuals kill leaves a lone node that will not upgrade

Status: fixed
Found by: the tester of upgrades and alerts

**How it showed.** The manual's upgrade killed every node. After 5 to 22% of kills, a busy lone node of 0.2.0 or 0.3.0 was then refused as damaged, and the error advised a restore.

**Cause.** Those formats cannot tell a torn record from a garbled one, so the refusal must stay ([919](919-upgrade-drops-a-garbled-last-record.md)). The step was written for three copies.

**Fix.** The step stops a lone node in order. The error gives the harmless way out: one start under the old release.

**Test.** `upgrade::a_garbled_last_record_with_no_stamps_is_dropped_only_by_a_salvage` requires that advice. The script `stuck/manuals-kill-leaves-a-lone-node-that-will-not-upgrade` first required that a killed node opens, which would undo 919. It now follows the advice.

**Cost.** A lone node's upgrade pauses its clients for a clean stop.
