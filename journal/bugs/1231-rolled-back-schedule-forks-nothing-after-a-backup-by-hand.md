# 1231. A rolled-back schedule forks nothing after a later backup by hand (a gap in 1113)

Status: fixed
Found by: the tester of the fixes from 1147 on, by reading

**How it showed.** A lone node went back to before a scheduled backup and a later one by hand, and lost its history. Its next backup continued the place, and a restore named no fork.

**Cause.** `note_forgotten` wrote its note only if the lease's backup was the newest.

**Fix.** It notes the newest backup at or after that one.

**Test.** `so_does_one_that_has_forgotten_a_later_backup_by_hand_too`.

**Cost.** None seen.
