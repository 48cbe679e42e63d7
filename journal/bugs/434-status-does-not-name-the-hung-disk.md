# 434. A partition that waited for a hung disk said only "electing a leader"

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A leader alone had synced an entry, its disk hung on the next, and both followers restarted. Nothing named the machine to restart, in 10
runs of 10.

**Cause.** The node spoke of its disk only when its term waited for it. One whose log is not all on its disk never bids, so no term did.

**Fix.** It also says so when its log has waited for 5 s. A leader in that state says that it has stalled.

**Test.** `hung_votes::a_node_whose_log_has_hung_says_so_while_it_leads_and_after`: without the fix it never said so.

**Cost.** A leader whose sync takes over 5 s fails its health check meanwhile.
