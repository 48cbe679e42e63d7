# 980. Second replacement removes a healthy node

Status: open
Found by: the tester of replication

**P155, P70.** "The old node is removed for good once the new one is ready, or it is itself away."

**Trigger.** A healthy node A is being replaced by D, which dies before it has a copy. Node B then dies, and is replaced by E. By reading, a D that is still fetching counts as away too.

**Seen** in 3 of 3 runs. Once E is ready, A is removed for good, though D never had a copy. Three healthy voters become two. One more death then stops the partition until a forced recovery.

**Control.** If B only restarts, A stays.

**Cause.** `Membership::to_demote` (crates/replication/src/membership.rs) takes the last `leaving` seats for the replacements. B's seat goes at once, so E passes for A's replacement, and D is excused as a voter that is away.

**The finder's proposal.** Record in each seat whom it replaces, and demote a healthy leaving voter only when that node keeps pace.

**Elsewhere.** `charter::with_own_seat` also guesses whose place a node takes.

Expected to fail: promise/second-replacement-removes-a-healthy-node
