# 504. An observer names damage after a repair has failed on a disk error

Status: fixed
Found by: the long run of cluster storms, with seed 494586

**How it showed.** Only in the simulator, in one seed of 57,000. A replica with a failing disk was repairing all of its shards. One fetch failed on a write of `manifests/draft`, and the next on a staged file.
An observer of that directory then failed with "ends before byte 305" for a shard's log that nothing had damaged. It gave no wrong value. The storm ends there, so what the node did next was not seen.
The same seed fails at `14cd608`.

**Cause.** A repair may install a peer's image that is older than the directory, and the install renames its shorter logs over the longer ones. In that seed the
second fetch failed among those renames, which left the logs of seq 7 under the manifest of seq 10. A pinned snapshot meets the same with no fault at all. Nothing is lost.

**Fix.** A replica's snapshot that finds a log wrong says *unavailable* if history no longer reaches back to its root. That holds from the moment an install is decided.
It also holds for a snapshot that has outlived history, whose next try then names any true damage.

**Test.** The two tests named `*older_image*` in the store's `image` suite fail without the fix. So does `healing::an_observer_names_no_damage…` in `cluster-sim`, which forces the seed's order.

**What failed.** The first sketch asked whether the newest manifest was behind the snapshot. That stops being true once the replica has caught up, while
a log that was flushed meanwhile stays short. Keeping the longer log would not help either, since the next open cuts it to its recorded length.

**Cost.** One listing, after a read has failed.
