# 351. After an upgrade from 0.1.0, a node that caught up answered `seq_at` with 0 for what it had missed

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** One node was away for twenty commits of 0.1.0. After the upgrade it caught up and led, and gave 0 for a date for which its peers gave 13. Nothing was deleted early.

**Cause.** The fix of 45 had a copy export only the ages that it had counted, so the dates of 0.1.0's commits did not reach one that replayed them.

**Fix.** An export has a second list with those, and the time counted since the upgrade. The copy that adopts it keeps the two apart as its peer does, also if it began empty.
A restore that replays history adopts the same export. Earlier releases read only the first list.

**Test.** `ages::tests::a_copy_that_replays_commits_learns_their_dates_and_counts_them_as_its_peer_does` fails with the second list left out. The tester's script holds.

**Cost.** In a store that came from 0.1.0, the ages that a replaying follower is sent take up to twice the bytes.
