# Telling a sick leader from a busy one

## The problem

A killed leader cost 61 ms, and a sick one cost for as long as it was sick. A leader was judged only by a silence of 250 to 500 ms, and by a run of slow syncs that each quick one halved.
These are of 0.5.0, at 5,000 commits and 25,000 reads a second, where a sound run has a p99 of 5 ms. The same fault on a follower left it at 5 to 9.

| Fault on the leader | Commits' p99, ms | Gave way |
|---|---|---|
| 1, 4 and 12 busy loops on its core | 13, 36, 180 | No |
| Paused for 200 ms in 500 | 209 | No |
| Its disk stalls for 400 ms a second | 397, 457 | No |
| 5% of its packets are lost | 807, 214 | No |
| Its peers reach it, and clients do not | Nothing is served | No |

The hard part is the other half. A leader always has more to do than its followers, so under overload it always looks the worst, and a handover gains nothing.

## Options

| Option | Verdict |
|---|---|
| Hand over when commits are slower than usual | Not built. Overload and a slow network look the same, and nothing says that an heir would be better |
| Hand over on trial, and back if the heir is no better | Not built. Each overload would cost two handovers. It remains as the last resort: a node's patience doubles |
| Let any two disks save a commit | Not built. It mends one fault of five, and the leader would answer reads from what it has not written |
| Let followers forward requests | Not built. It mends one fault, and adds a second path for every call. It would also serve a client that alone has lost the leader, which we do not |
| Time all three ways between the voters, always | Not chosen: 500 messages a second in a partition that is sound |
| **The same, but only while commits wait** | Chosen. A sound partition in use sends 40 more messages a second, and an idle one none |

The way between the followers is the only one that the leader's sickness cannot slow, and its load hardly does. So it says what they could offer.

## What counts

- **A slow wait counts for its length and 40 ms, up to 350.** By length alone, many waits of 12 ms would take ten seconds to show. With 70 ms, the small lags of followers on a crowded machine hid a stalling disk for 5 s. With no limit, one pause would do.
- **The followers' harm counts threefold against it, and in advance.** Among nodes that are all noisy, each has bad runs. With a credit of 0.8 s, a run must be far out of line.
- **The balance rises by at most half a second a second.** Without that, half a second of short waits moved a leader in the simulation.
- **A wait that both ways share is excused while the process is at work,** or its cores have no time to spare, or its quota is used up. The excuse ends if other programs take 30% more of its cores than of both followers'. On one crowded machine that share is the same for all.

## Wrong guesses

- **"A lost packet makes a probe late."** We chose the gap of 12 ms for that, and expected eight slow probes a second on each way. There was one, since other messages follow at once on the same connection, and TCP then repairs the loss in a millisecond or two.
  Clients waited for TCP's timer of 200 ms all the same. The handover took 5 s. So the kernel's count of repeated packets is now weighed too, in an account of its own, which noisy cores cannot hide.
- **"A complaint is enough."** By reasoning: after a pause of the whole partition, the complaints that queued meanwhile would arrive together, at a leader that has had no commits. They must now go on for 400 ms.

## Figures

`testing/stress/sick_nodes.py`, with a release build on a 32-core machine, on a memory file system with 1 ms syncs. Three runs, with both rates at once on cores of their own. In the third the host withheld 269 core-seconds, so it measured the machine.
*Back* is the number of whole seconds before three in a row have the commits' p99 within twice the usual.

| Fault on the leader | Longest wait at 5,000/s, ms | Back, s | Longest wait at 25,000/s, ms | Back, s |
|---|---|---|---|---|
| It is killed | 120, 95, 111 | 1, 1, 1 | 266, 266, 330 | 1, 1, 1 |
| Pauses | 330, 218, 218 | 3, 3, 3 | 561, 440, 532 | Over 7, 3, 3 |
| Twelve busy loops a core | 348, 126, 594 | Over 7, 2, 6 | 1,696, 1,130, failures | 5, 3, over 7 |
| Its disk stalls | 614, 481, 856 | 6, 3, 5 | 913, 799, 1,319 | Over 7, 7, no handover |
| 5% loss | 248, 258, 403 | 5, 3, 2 | 602, 412, 1,004 | 3, 5, over 7 |
| No client reaches it | 1,507, 1,491, 1,507 | 4, 2, 2 | 1,548, 1,507, 1,540 | 4, over 7, over 7 |
| A flood, and no fault | | | No handover in any | |

**The aim of 3 s was met in 9 of those 15 trials at 5,000/s, and in 4 at 25,000/s.** Every other trial but one had exactly one election. In the first two runs at 25,000/s the p99 was back to tens of milliseconds by the third to fifth second.
The long figures are seconds after that which pass twice a usual 5 to 8 ms, as they also do after a kill. That was not traced. At 25,000/s reads were shed while a leader was starved or out of reach.

Since those runs, a stall counts while it lasts and not only at its end. In the simulation that gains 0.1 s, and it was not timed on real processes.

In the simulation, over 20 seeds, a handover came after at most 2.2 s for pauses, 1.4 for starvation, 2.3 for stalls, 2.1 for loss and 1.0 for clients. Two seeds of an hour's noise had none.
Nor did 70 s of load on two real partitions that shared four cores with 14 busy loops. What the examination costs a sound leader's CPU was not timed.

With copies 40 ms apart, a read's median is now 50 to 55 ms beside a commit's 49. Under 0.5.0 it was twice a commit's, since a round of heartbeats waited for the last. They now overlap after 2 ms.

## Zones

Each node works out its partition's zone from the map: the zones in turn, by the partition's number, or the one in its `--lead-in`. So nothing new is stored, and no controller is needed.
A leader moves only to a node that says it is at home, so two nodes with different flags pass nothing back and forth. Counting leaders in each zone would be more even after many retirements, but one partition's move would then cause another's.

## What it does not catch

- A leader whose store stalls before it proposes anything. Its followers then have nothing to be quicker at, so that still takes 2 s at a stretch.
- A sick leader beside a sick follower. All three ways are then slow, and an heir would need one of the two anyway.
- A leader's own link that its entries fill until it drops packets. That is taken for a sickness, and moves leadership at doubling intervals.
