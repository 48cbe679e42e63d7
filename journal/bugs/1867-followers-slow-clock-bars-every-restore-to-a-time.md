# 1867. A follower's slow clock had every `--at` refused

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The follower that made the backups was 20 s behind, with a period of 3 s. All 10 moments were refused: "no backup has the commits of that time".

**Cause.** The search went back only to the first record whose own date was before the moment. By the leader's clock, that one's history began after it.

**Fix.** It goes on back until a record's commits were all made by the moment. So the backups of earlier releases are mended too. New ones are dated by the leader's clock: see [the design](../backups/leaders-clock.md).

**Test.** `the_dates_of_commits_count_for_more_than_those_of_their_backups`, in `crates/backup/tests/backup/clocks.rs`. The script holds, and so does its control.

**Cost.** A search reads the oldest record's image once more.
