# 1160. A recreation takes a backup of an earlier generation with no flag

Status: fixed
Found by: a tester, who did not file it

**How it showed.** A partition was recreated or restored, and lost again. `add-partition --recreate` took a store from before that with no word, though `cluster restore` refuses the same backup. After a restore to a time, such a store has the commits that were undone.

**Cause.** A seed named its partition and cluster, and not its generation.

**Fix.** It names that too. One that is below the lost partition's needs `--accept-data-loss`, unless that partition was only planned.

**Test.** `a_store_from_before_the_last_recreation_is_a_loss`.

**Cost.** A partition that is lost again before its first backup needs the flag. A node of 0.4.0 names no generation, and is not refused.
