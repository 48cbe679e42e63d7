# 94. A replaying node believed each old membership

Status: fixed
Found by: the tester who checked a record against every promise

**How it showed.** An emptied node that was restarted half way through its replay led with an emptied spare's vote, and 3,200 saved commits vanished.
Or it elected a machine that had been replaced, and one `seq` got two roots.

**Cause.** A node obeys the last membership in its log, and only a node that went for an image recorded how far its leader had committed. Only the
candidate heeded that record.

**Fix.** An untrusted node that is behind writes its leader's commit to the `replica` file before it takes an entry. The first entries wait in memory
for that sync. A node neither bids from a shorter log nor votes for one, unless the bid is a forced recovery's. An untrusted voter also refuses a log
that ends before a commit which any peer has reported.

**Test.** `old_logs::half_a_replay_*` in `testing/cluster-sim`: without the fix an old log was elected in both. The model has a new start with a spare
and a replaced machine, and fails with `ReplayUnwitnessed`. With this fix and those of 6 and 95 taken out, 4 of the 60 new storms among former members
failed, with stale reads or a stale observer. With only this one out, none of the 60 did at first. Half of them now end with a replay over a slow link that is cut
and stranded among former members, and 6 of the 60 then fail, with stale reads. Both reproductions hold.

**What failed.** At first every voter heeded its peers' reports. A node that had led from an old disk, at a higher term, then kept two trusted voters
from electing each other. The model also lacked the rule against two blank votes, which it had never needed.

**Cost.** One sync for each start of a node that is behind. No change of format or protocol.
