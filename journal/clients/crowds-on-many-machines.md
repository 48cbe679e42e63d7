# Crowds on many machines

## The questions

**300 partitions.** 0.6.0 collapsed under 1,000 clients and 2,000 commits a second in all. Its clients and nodes have since lost their feedback, on four cores and a few partitions. Does a pool of the real size now fail no commit, also when all clients start at once, a zone is killed or silent, or a client's machine stalls?
The faults grew with clients times partitions, and 900 nodes with 1,000 clients leave one machine of 32 cores no idle time. So it takes the same 17 machines as the run that showed them.

**A busy partition.** Do 1,000 clients get 25,000 commits and 125,000 reads a second from copies on four cores over a real network? On one machine a send also does its receiver's work, and no packet waits.
Partitions share nothing, so one comes first. It shows whether the machines' tunnels can carry a packet for each request. More are worth their cost only if it can.

**The pool again.** After its first run the client gained a `Locate` after each pause, and the leaders' rules changed. Do its figures stand? And was the killed zone slow only because it had 244 of the 300 leaders?
