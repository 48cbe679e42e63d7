# 1765. A leader whose port was closed kept its lead for ever

Status: fixed
Found by: the tester of the limits

**How it showed.** A firewall dropped all that was sent to the leader. Its own calls went out, so its followers stayed loyal, and nothing was served.

**Cause.** A follower passed a client's complaint on by calling the leader, at the port that the client could not reach.

**Fix.** The complaint goes back on the connection that brings the heartbeats. A leader of 0.6.0 reads it there too.
A follower does not complain by itself. It seldom calls its leader, so it would learn of the wall late, and with no caller nothing is lost.

**Test.** `a_leader_that_takes_no_connection_gives_way_to_its_callers_complaints`. The simulated network can now close a port.

**Cost.** None.
