# 940. Status gives an address as a zone

Status: fixed
Found by: the tester of stated limits

**How it showed.** With the manual's topology, `cluster status` gave each catalogue node's address as its zone.

**Cause.** A node with no zone has its address there, so that it shares none.

**Fix.** `Host::given_zone` tells the two apart, for all that shows a zone. A replacement of such a node no longer inherits the old address as its zone.

**Test.** Its script, which CI runs.

**Cost.** None.
