# 1291. A revival beside 0.5.0 gave the keys of lost appends out again

Status: fixed
Found by: the tester of the numbers

**Promise.** P24: a key that `append` made names one message.

**How it showed.** In a mixed pool, a copy that lingered on a partition of 0.5.0 was revived. After the whole upgrade, an imported prefix got a key that a lost append had had.
So it did when only a follower was old at the revival, and led later.

**Cause.** A reconcile of 0.5.0 sends no [shift](../commits/numbers.md#revivals), and a store of 0.5.0 takes one for a delete of nothing.

**Fix.** Such a revival waits (`groups/src/level4/revivals.rs`). An upgraded reconcile asks the copy's leader for its shards with numbers ahead, before it holds any store. One of 0.5.0 cannot say, and an upgraded one
refuses if it has any while its saved floor allows an old peer. A reconcile of 0.5.0 must record its leap in every store and the catalogue, and each upgraded leader refuses that. `cluster reconcile` names the partition to upgrade.

**Weighed, and not built.** A shift after the upgrade comes too late for what a leader of 0.5.0 appends. It would also be the second for copies that had kept the first, so a later revival from an earlier backup could fall below it.

**What stays.** While the catalogue and every partition are led by 0.5.0, only its code decides a revival. The manual says so, and upgrades the catalogue first.

**Test.** The script failed before and holds, also with `follower`. Script in CI: wrong/revival-on-the-last-release-reuses-numbers

**Cost.** During an upgrade, a revival on a partition that 0.5.0 leads waits even if no prefix is ahead. A reconcile of 0.5.0 holds its stores before it is refused, so ranges that overlap those in doubt can wait too. Moves and commits are unchanged.
