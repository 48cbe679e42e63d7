# 1035. True members do not take over from a confirmed old disk

Status: open
Found by: a reading of the tests that were weakened

**How it showed.** In the simulation, a sole voter's old disk was confirmed by mistake. With a higher term it went on leading after the true members called. With their own term, they took its log for
theirs, and restarted again and again at its first entry that did not follow. The one that was seen open still had its commits.

**Cause.** The catalogue replaced the skipped terms and the state of being disproved, and `confirm` has neither.

**What was considered.** Nothing was built.

- A new epoch at each `confirm` ends every client, also after a true one, and makes the old disk outrank the members.
- A random skip of terms keeps the logs apart, but deposes members whose term would have been the higher.
- A leader could refuse a follower that has entries of its term before it has sent any. But a fetch that began under an earlier leader brings those too.

Left to try: a line in each echo, which tells two logs of one term apart, and a leader that stands down for a peer of its own era with commits that it lacks.

Known issue: after a wrong `cluster confirm`, the true members do not take over by themselves, and may restart again and again. Stop the confirmed node, and run `cluster force-recover`.

Expected to fail: testing/cluster-sim/tests/cluster/old_logs/confirmed.rs::one_that_hears_them_too_late_stops_and_the_others_go_on
Expected to fail: testing/cluster-sim/tests/cluster/old_logs/confirmed.rs::one_that_leads_in_the_members_own_term_is_told_apart
