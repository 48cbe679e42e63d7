# Waiting for a leader without polling

## The problem

A client cannot tell a paused leader from a busy one, so after 100 ms of silence it looks for a successor. That search polled every member, and
began again at each silence. With 2,000 clients it cost more than the commits, so one pause of 300 ms overloaded a partition for good (bug 585).

## Options

| Option | Result |
|---|---|
| Suspect only after 10 s | The tester's build recovered in 3 s. But every paused leader then costs 10 s |
| Grow a client's patience after each false alarm | Not built. Each client still pays for one full search first, and the next real failover is slower |
| Nodes hold a `Locate` until they have news | Not built alone. Each silence would still cost three questions, three held calls and three resets |
| That, and one search that all suspicions share and that outlasts them by 10 s | Chosen. A client costs three calls in 5 s, however slow the leader is, and hears of a successor at once |

A node compares its own standing every 2 ms while it holds any call, once for all of them. Its standing has several sources, and a notice from
each would be easy to miss.

## Figures

`stuck/crowd-never-recovers-from-a-pause`: three nodes on one core, 2,000 clients, 1,100 commits/s. One run each, beside other builds, so only the
shape counts.

| Fault | Build | A polite client's median wait, second by second, in ms | Packets/s before; at the end |
|---|---|---|---|
| Pause of 300 ms | 25a65f45 | 4, none, 2,130, and no answers from the seventh second on | 19,190; 123,874 |
| The same | held | 4, 95, 4 | 19,111; 19,036 |
| `drain` and restart | held | 4, 144, 991, 659, 6 | 19,041; 18,711 |
| Kill and restart | held | 6, seven seconds with none, 3,555, 9 | 18,718; 26,243 |

The kill took two elections and 8 s, and that is not traced. Two loads are left that grow with the crowd: each client asks the leader for the
members once a second, and an address that refuses connections is still polled.
