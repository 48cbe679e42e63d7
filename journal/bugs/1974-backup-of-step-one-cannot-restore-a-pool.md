# 1974. The manual's way back after an upgrade does not work for a cluster

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** restore.md has one way to restore a cluster, `cluster restore`. Either release refuses these backups: "has no cluster's map". An earlier tester (reports/operator.md, not filed) got by with `restore` and `cluster init` on seeds, which no page gives as the way back, and the old release then refused the old destination. So an operator turns to the scheduled backups, and meets going-back-and-upgrading-again-loses-a-value.

**Cause.** Only a schedule writes the map. 0.6.0 cannot be changed, so the fix is in step 1, and the script must then be ported to the new steps.

**0.6.0:** yes. The control restores the scheduled backups.

**Fix.** Step 1 now gives the upgraded nodes a new destination. The old one then has the map, and all that was saved until a partition's last old node stopped making backups. 0.6.0's `cluster restore` cannot be changed.

**Test.** The script, which now follows that step through an upgrade and back.

**Cost.** One full backup, as before.
