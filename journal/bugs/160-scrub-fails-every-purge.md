# 160. The node's own scrub failed nearly every purge

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** 17 of 18 purges exited 1 for a pinned snapshot, with no reader running.

**Cause.** The scrub kept its pin while it rested between files, for as long as a shard took.

**Fix.** The scrub goes file by file. While it rests it lets go of a pin that is 10 s old, or at once if a purge runs, and it reads nothing until that ends.

**Test.** `fleet::damage::a_purge_does_not_wait_for_the_scrub` in `crates/cli/tests/cli`. `stuck/scrub-fails-every-purge`, which showed the fault on 5e87bd0, holds.

**Cost.** A scrub pauses during a purge.
