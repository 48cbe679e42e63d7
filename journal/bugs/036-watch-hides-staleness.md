# 36. `watch --dir --no-follow` did not say stale when it had nothing to print

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** On a stopped follower's directory that was five commits behind, it printed nothing and exited 0.

**Cause.** Staleness was looked at only inside the loop that reads, which did not run.

**Fix.** The loop looks first, and again before it ends, and warns on standard error as it does while following.

**Test.** `stale_watches::a_watch_with_nothing_to_print_says_that_the_directory_is_stale` in `crates/cli/tests/cli`. `promise/watch-hides-staleness`,
which showed the fault on 5e87bd0, holds.

**Cost.** None.
