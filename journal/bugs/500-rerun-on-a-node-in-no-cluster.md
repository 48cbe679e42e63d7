# 500. A prompt rerun of `add-replicas` is refused if the node was in no cluster

Status: open
Found by: the tester of the last fixes

**How it showed.** A rerun that began before the node had recorded its seat failed with "not a node of another cluster". `--abandon` failed then too. The growth went on, and a later run passed.
Release 0.2.0 has it too, and the fix of 484 does not reach it.

**Cause.** The rerun sees a node in no cluster, and draws another cluster for it, which the node refuses once it has its seat.

**What failed.** No fix was built: it was found as the code was frozen. Left to try: after that refusal, begin the command again, once.

Known issue: If `add-replicas` on a node that was in no cluster is interrupted in its first moments, a rerun or `--abandon` that follows at once can fail, while the growth goes on. Run it again.

Expected to fail: stuck/rerun-on-a-node-in-no-cluster (race)
