# 258. A follower that replays never gains on bursts of writes

Status: open
Found by: the tester of the membership's fixes

**How it showed.** With `--fetch-rate 8MiB` and 3 MB of writes twice a second, a follower that was paused for 2 s was 3,886 commits behind after 30 s.
The same writes spread evenly let it catch up in 4 s.

**Cause.** From reading: `Allowance::is_left` earns the log's growth like time, so its limits drop a burst.

**What failed.** No fix was tried. Left to try: keep the growth in an account that does not lapse.

Known issue: with a low `--fetch-rate`, a follower that is catching up can fall further behind while writes come in bursts. Keep a sixteenth of that rate above the rate of writes.

Expected to fail: stuck/replay-never-gains-under-bursts (race)
