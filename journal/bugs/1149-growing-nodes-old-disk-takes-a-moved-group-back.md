# 1149. Growing nodes old disk takes a moved group back

Status: open
Found by: the tester of the tables and growth

**Promise.** P30, P60, P72; the fix of bugs 709, 710 and 712 ("a lone node that starts serves no group until each store that is listed for its ranges has shown no later copy"). The group's own partition has no fault. The manual does say that a growing node's disk "must last"; that excuses its own lost commits, as for any lone node, and 709 was still a bug.

**Trigger.** A pooled lone node is in `add-replicas` (hours for a real store, and for ever if a new node is lost). It starts on a snapshot from the same run of that growth, from before a group moved away.

**Seen.** 3 of 3: it gave the moved group's old value, and confirmed 1,000 puts, all gone after the reconcile. Control (no growth, same snapshot and pause), 1 of 1: it serves nothing.

**Cause, by reading.** `Service::await_vouching` and `vouch` (crates/server/src/pool/keeper.rs) take `members.len() > 1` for "has peers that vouch". Learners count as members, so a sole voter skips the check, and the cancelling of its moves (712). It should go by voters.

Expected to fail: lose/growing-nodes-old-disk-takes-a-moved-group-back
