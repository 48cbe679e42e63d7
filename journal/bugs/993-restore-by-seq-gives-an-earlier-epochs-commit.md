# 993. `restore --seq` gives a dropped commit if the newest record is missing

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The one backup of a recreated partition lost its record. `restore --seq` gave a commit that the recreation had dropped.

**Cause.** Only a restore of the newest root looked for a missing record.

**Fix.** `--seq` looks too, unless the lease shows that the missing backup is of the same epoch.

**Test.** `a_seq_is_not_taken_from_an_earlier_epoch_while_the_newest_record_is_missing`.

**Cost.** Such a restore must name its `--backup`.
