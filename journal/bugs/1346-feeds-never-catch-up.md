# 1346. Feeds that fell behind together never caught up, and said nothing

Status: fixed
Found by: a stress test of release 0.5.0

**How it showed.** After a leader's death, 2,000 feeds fell further and further behind. A gateway's reconnect did it to 300.

**Cause.** A feed that was behind read all of the partition's commits for itself, so the work was feeds times commits.

**Fix.** [Shared passes](../reads/lagging-feeds.md) over history. The metric `shardroot_feeds_behind` counts the feeds that are catching up.

**Test.** `feeds_that_are_behind_together_read_history_a_few_times_in_all`, and the seeded model in `fan/hall.rs`. `cargo bench -p shardroot --bench cluster -- feeds` times it.

**Cost.** All catching up in shared passes has one thread. A feed may wait some seconds for its pass, with no heartbeats. A pass decodes every batch, where a feed of one shard skipped those without it.
