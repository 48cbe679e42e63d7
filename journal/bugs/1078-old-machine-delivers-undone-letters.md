# 1078. An old machine that boots after `cluster restore --at` applies the undone history's letters to the new cluster

Status: open
Found by: the tester of restores and recoveries

**Promise.** Guarantee 1; "no client, cursor, observer or backup takes the new history for the old"; failures.md: an old node "never joins the new ones". The stated limit is only that what old nodes save is lost.
**Trigger.** The cluster is off, and is restored to an earlier time. Some partition keeps its addresses, and another gets new machines. Later the latter's old machines boot, and do not hear the news in their first second. No client calls them.
**Seen.** A letter from the undone history deletes a key that was saved after the restore: 3 of 3 (and 2 of 3 with a pause in place of a restart), control holds. In my storm it needed no outage at all: the old node checked in with the old catalogue, and 2,564 undone letters were applied.
**Cause (by reading).** `PoolCall` has the cluster's nonce and the callee's generation as the caller knows it, and `admit.rs` refuses only a callee that is older. Nothing names the caller's own generation or era. `check_in` is best effort and gossip is every 10 s, so the old leader's courier finds the marks gone, and delivers its kept letters again. Its mover, reconcile and an old controller are just as unfenced.

Expected to fail: lose/old-machine-delivers-undone-letters
