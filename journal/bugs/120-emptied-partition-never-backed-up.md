# 120. A partition that was recreated empty was never backed up

Status: fixed
Found by: the tester of backups

**How it showed.** Its place refused it as another store, and a later `cluster restore` planned the store that had been given up.

**Cause.** The store's id was compared before the seat and generation.

**Fix.** A later generation of the same partition starts a new line, whatever its id. `cluster restore` refuses a newest backup of
an older generation than the saved map's, unless given `--accept-data-loss`.

**Test.** `a_partition_that_was_recreated_empty_goes_on_in_its_place`. Without the fix: "another store".
`lose/emptied-partition-is-never-backed-up` exits 0.

**Cost.** None.
