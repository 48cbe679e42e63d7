# 1899. The catalogue's leader kept its lead behind a closed port

Status: fixed
Found by: the tester of the regions' fixes

**How it showed.** As [1765](1765-leader-behind-a-closed-port-never-gives-way.md), in the catalogue. A partition that also lacked a member stopped when its lease ended.

**Cause.** Only clients complain of a leader, and the catalogue's callers are nodes.

**Fix.** A follower that passes a node's call on, and has no answer either in half a second, complains for as long as it waits. The leader weighs that like a client's word.

**Test.** `stuck/catalogue-leader-behind-a-closed-port-never-gives-way`, since only a firewall sets its scene.

**Cost.** An idle cluster calls the catalogue's leader only every ten seconds, so the handover can take that long.
