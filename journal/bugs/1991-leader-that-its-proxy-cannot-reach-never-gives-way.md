# 1991. Behind an HTTP/2 proxy, a leader that is out of reach keeps its place, and its partition stops

Status: fixed
Found by: the tester of the core, with haproxy before each node, and its path to the leader lost

**How it showed.** No commit was saved in 30 s, beside two followers that the client reached. With the proxy in TCP mode a new leader saved one after 1.5 s. 0.6.0 has it too.

**Cause.** A client complains only while no byte comes from its leader. The proxy's pongs, credit and error pages counted.

**Fix.** That of [bug 1977](1977-stale-reads-behind-a-proxy-never-leave-a-silent-node.md). A commit is now saved after 1.5 s if packets are dropped, and after 1.8 if they are rejected.

**Test.** Those of bug 1977.
