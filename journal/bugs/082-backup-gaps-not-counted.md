# 82. Backups had gaps that nothing counted

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A rebuilt lease holder left a gap though its peers had the history. A gap was only a warning. A restart set the
age to 0.

**Cause.** The holder never asked whether it could cover the time since the last backup, and the age began when the node did.

**Fix.** A copy that lacks those commits leaves the lease alone for a lapse and three beats, unless its last backup had a gap too.
A gap is a counted failure. Until the place says otherwise, the age is that of the store's first commit.

**Test.** `a_gap_in_the_history_is_counted` and `the_age_outlasts_a_restart_while_the_place_is_out_of_reach`, which fail with the
binary of 5e87bd0. `promise/scheduled-gap-only-warns` and `promise/backup-age-resets` exit 0. Script in CI:
promise/rebuilt-holder-leaves-backup-gap

**Cost.** After a purge no copy has the history, so one backup comes up to 1.6 periods late.
