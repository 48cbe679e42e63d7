# 1983. After a cut that reached one follower first, commits waited for a rationed replay

Status: fixed
Found by: the run of the fleet, where a zone's cut cost 52 of 155 partitions waits of 1.5 to 3.9 s

**How it showed.** At 50 MB/s, a leader is cut from one follower, and is lost two seconds later. No commit was saved for 1.2 s (3 of 3), against 0.04 s with no cut.
If that follower came back instead, and the other was lost, it was 3.5 s (3 of 3).

**Cause.** A follower that is fed from history gets a ration, which shrinks while commits are slow, to spare them. Here the commits were waiting for that very follower.

**Fix.** A voter's replay has no ration while no quorum is within the entries in memory. The two cases now take 0.26 and 1.3 s (2 of 2 each). By arithmetic, a second of the latter is TCP's wait to send again.

**Test.** `a_replay_that_commits_wait_for_has_no_rate` in `testing/cluster-sim/tests/cluster/replays.rs`. The script is `stuck/commits-wait-for-a-rationed-follower`.

**Cost.** Such a replay can pass `--fetch-rate`. The fleet was not run again, and its cut took 6 s to reach all machines, so some of its waits may have had other causes.
