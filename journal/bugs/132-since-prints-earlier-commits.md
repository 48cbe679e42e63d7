# 132. `watch --dir --since` printed earlier commits if the directory was behind

Status: fixed
Found by: the tester of observers

**How it showed.** On a follower that was catching up, 200 of 200 commits from before the date were printed.

**Cause.** The search for the date ended at the directory's root, and only `--addr` dropped the early commits that then came.

**Fix.** Both forms drop leading commits that are dated at or before the date.

**Test.** `stale_watches::a_watch_since_a_date_that_the_directory_has_not_reached_prints_nothing_earlier` in `crates/cli/tests/cli`.
`wrong/since-prints-earlier-commits`, which showed the fault on 5e87bd0, holds.

**Cost.** None.
