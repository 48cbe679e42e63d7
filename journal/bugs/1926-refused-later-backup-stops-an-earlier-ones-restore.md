# 1926. A later backup that was refused stopped the restore of an earlier one

Status: fixed
Found by: the backups' own tests

**How it showed.** A restore failed since a bucket refused a pack of a later backup as archived, though its root needed nothing of that.

**Cause.** The fix of 1736 reads later backups for their clocks. It passed over damaged ones, but not refused ones.

**Fix.** It passes over those too. The last one that can be read then counts with its age, as in 1905.

**Test.** `a_prune_gives_up_no_backup_for_a_newest_whose_pack_is_refused`.

**Cost.** None.
