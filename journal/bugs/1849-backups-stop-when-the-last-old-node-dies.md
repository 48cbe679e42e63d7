# 1849. Backups stop when a partition's last old node dies

Status: fixed
Found by: the tester of the stated limits

**How it showed.** With two of three copies upgraded and the third dead, nothing was backed up in 40 periods.

**Cause.** A store with imported numbers had no form in format 4, so its backups were left to the member of 0.5.0.

**Fix.** That rule went with the code for running nodes of 0.5.0. Both releases that may now meet write format 5, and any copy makes the backups.

**Test.** `promise/backups-stop-when-the-last-old-node-dies`, from 0.6.0.

**Cost.** None.
