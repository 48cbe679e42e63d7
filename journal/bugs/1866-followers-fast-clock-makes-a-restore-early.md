# 1866. A follower's fast clock made `--at` give a much earlier state

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The follower that made the backups was 20 s ahead. `dump --from --at` exited 0 with 18 of the 51 messages that were saved by then.

**Cause.** A record said until when its root was current by its maker's clock, and commits are dated by the leader's. The search believed the record, and did not ask the next backup.

**Fix.** Both halves, since each covers what the other cannot: see [the design](../backups/leaders-clock.md). A node dates its backups by its leader's clock. The search believes a record only if no later backup of its line shows a commit that was saved by then.

**Test.** `the_dates_of_commits_count_for_more_than_those_of_their_backups` and `a_followers_last_backup_covers_the_times_before_it_by_the_leaders_clock`, in `crates/backup/tests/backup/clocks.rs`. The script holds, and so does its control.

**Cost.** A follower with a schedule makes one more short call to its leader at each beat, and `GossipResponse` has a new field. A search may read one more image.
