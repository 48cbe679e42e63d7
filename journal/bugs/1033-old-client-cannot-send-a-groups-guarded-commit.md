# 1033. Old client cannot send a groups guarded commit

Status: open
Found by: the tester of the fixes of backups

**Promise:** P346. operations.md: "Upgrade clients last".

**Trigger:** plain upgrade. A program on 0.4.0's client sends a group a commit with a condition under its own identity, as 0.4.0's manual allows. The nodes are upgraded.

**Seen (b1b9a5fe):** each such commit is invalid, and no change of the program helps. With no `born` the node says "an identity needs `born`". With it, the old client says "`born` names one store's fence … leave it out". Control (nodes on 0.4.0): saved.

**Cause:** the fix of 901 (`mark_identity`, `UNBORN`) requires what only the new client can send in a group. Its journal says only that "such programs must add `born`", and the changelog says nothing.

**Proposal:** if the refusal stays, the upgrade steps must say that these programs get the new client, and `identity()`, *before* the nodes.

Expected to fail: promise/old-client-cannot-send-a-groups-guarded-commit
