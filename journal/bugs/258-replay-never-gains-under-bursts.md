# 258. A follower that replays never gains on bursts of writes

Status: fixed
Found by: the tester of the membership's fixes

**How it showed.** With `--fetch-rate 8MiB` and 3 MB of writes twice a second, a follower that was paused for 2 s was 3,886 commits behind after 30 s.
The same writes spread evenly let it catch up in 4 s.

**Cause.** There were two. A read of history ends with the entry that overfills a message. That entry was paid for, not sent, and paid for again, which
with a burst's large entries wasted about a third of the allowance. And the log's growth was saved up only to 1 MiB, like time.

**Fix.** Only what is sent is paid for. Growth has an account of its own, which lapses only when the follower could be sent nothing for a second.

**Test.** `replays::a_replay_gains_on_bursts_of_large_entries` in `testing/cluster-sim`: without the first fix the lag grew from 33 to 59 commits.
`history_gains_as_fast_on_a_log_that_grows_in_bursts` in `crates/replication`: without the second the gain was 0.05 MB/s of 2. The reproduction held
five times in a row.

**What failed.** The second fix alone, which was the guess from reading, changed nothing in the reproduction. The first alone made it hold, in one run.

**Cost.** A replay now uses all of its rate, and follows a burst of writes with a burst of history. The effect on commits was not measured.
