# 504. An observer names damage after a repair has failed on a disk error

Status: open
Found by: the long run of cluster storms, with seed 494586

**How it showed.** Only in the simulator, in one seed of 57,000. A replica with a failing disk was repairing all of its shards. One fetch failed on a write of `manifests/draft`, and the next on a staged file.
An observer of that directory then failed with "ends before byte 305" for a shard's log that nothing had damaged. It gave no wrong value. The storm ends there, so what the node did next was not seen.
The same seed fails at `14cd608`.

**Cause.** Not traced. The guess is that the failed install had already put a shorter log in place, under the manifest that the observer still read.

**What failed.** No fix was built: it was found after the code was frozen. It was not tried on real programs.

Known issue: If a disk error interrupts a replica's repair, an observer of that directory can fail, and call a shard's log damaged. Read another copy. This was seen only in the simulator, and its cause is not known.

Expected to fail: testing/cluster-sim/tests/cluster/storms.rs::an_observer_names_no_damage_after_a_repair_has_failed_on_a_disk_error
