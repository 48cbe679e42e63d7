# 69. A feed of some shards that was far behind never started

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** It timed out, and four such feeds stalled all other feeds and dumps.

**Cause.** A step ended only once enough bytes had passed the filter.

**Fix.** `Feed::advance` also ends after 4 MiB of history. The node and `watch --dir` use it, and the node sends its heartbeats between steps.
`Feed::next` is as it was.

**Test.** `feed::a_feed_of_a_quiet_shard_goes_through_a_long_history_in_steps` in the simulator's `observer` suite fails with no bound on a step.
`stuck/shard-feed-never-starts` holds.

**Cost.** None seen.
