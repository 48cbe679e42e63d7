# Sick leaders among crowded machines

## The problem

The [examination](sick-leaders.md) was tuned on one machine, where a sound follower is never slow. On separate machines whose hosts take 3 to 50% of their cores, every way has several slow waits a second.
The rig starved or paused the leaders of ten partitions at 25,000 commits/s, on two cores a node, and its seconds showed three faults.

- **Small waits excused large ones.** A wait of 15 ms between the followers counts as 55 of harm, and threefold. A pause of 200 ms counts as 240. So a leader that was paused for 200 ms in 500 led on for 4 to 11 s.
- **The heir was whichever follower was ahead.** Twice that was one whose host took 40% of it, beside one that was idle. It then led for 15 s, since the starved old leader made the way between the followers slow.
- **Two seconds is too long to be starved.** The leader saves under half of its load meanwhile. An heir on two cores saves about 30,000 a second, so it needs five seconds for each one lost, and clients shed what has waited for two.

## Options

| Option | Verdict |
|---|---|
| Count a wait by its square, as its callers feel it | Not built. Three pauses of 150 ms would move a leader, which by arithmetic the simulation's noise does every few hours |
| **An account for stalls of 100 ms or more** | Chosen. Small waits cannot excuse those, and it needs as much proof as the others |
| End the leader's excuse, and the followers' credit, when *either* follower has 30% more of its cores | Built. Refusals on two cores fell from 1.1 million to 0.2 and 0.8. But four overloaded partitions on one core a node changed leaders 7 to 23 times a minute |
| **A gap of 50% to either follower, unbroken for half a second of slow waits** | Chosen. It takes 0.55 s in the simulation, where the accounts took 1.2 |
| **The heir is the follower with 10% more of its cores** | Chosen |
| Have the followers index their logs once a leader is suspected | Not built. A new leader sometimes saves only 8,000 to 17,000 in its first two seconds, probably for its indexes. But suspicion is common, and the work would take the followers' spare time |

**Why one core flapped.** Leading makes a machine look crowded. The network's tunnel is another program, and a host takes more from a core that never rests: 16 to 20%, against 2 from a follower.
Those make a gap of about 30, which was also where a leader's excuse ended. That is now 40.
At 30, three such partitions had 10 handovers in 90 s under the old build and 19 under the new. At 40, on other machines, they had one.

## Figures

Old and new took turns on the same machines, once each, with the same 28 and 16 faults of 10 s. The new build still had the gap of 30. *Back* is as [before](sick-leaders.md#figures), and is strict here,
since a partition's p99 often doubles with no fault.

| | 2 cores, old | New | 4 cores, old | New |
|---|---|---|---|---|
| Cores that a host took from a machine | 0.12 | 0.09 | 0.30 | 0.15 |
| Requests refused | 416,158 | 204 | 212,179 | 0 |
| Starved: the median trial's longest wait, ms | 1,745 | 729 | 1,614 | 590 |
| … back within 3 s | 1 of 11 | 6 of 11 | 1 of 7 | 4 of 7 |
| Paused: the median trial's seconds until back | 5 | 4 | 4 | 3 |
| … back within 3 s | 2 of 17 | 7 of 17 | 0 of 9 | 6 of 9 |
| Handovers | 28 | 40 | 16 | 17 |

**The aim of 3 s was met in 23 of 44 trials, where it had been in 4.** The old build had the worse hosts, which flatters that. Starvation shows the new rule and the heir, and pauses the new account and the heir. The heir was not timed by itself.
What is left is the backlog, which only a quicker leader shortens. Two seeds of an hour's simulated noise still have no handover.

## A wrong guess: the window

An overloaded leader held about 1,000 commits, whatever its waits, and that is the [least window](../network/shares.md) beside a light caller. So we [let the window grow with the wait](../patches/wider-window.patch), to five or ten times that.
While catching up on two cores a leader then saved 29,800 a second, against 27,900 and 31,100, and commits waited 84 ms inside it instead of 55. Four partitions on one core saved 79,300, 74,400 and 85,900, against 71,300 and 78,400.
That is too little for what it costs a light caller. The leader is short of CPU for each commit, and not for each batch.

## What it does not catch

- A crowded leader while a follower is dead, since an examination needs all three, unless [its power](slow-processors.md) is far less. One that won an election with half of its machine withheld shed 73,000 requests.
- A slower processor. It was [why the last of 153 partitions were last](../where-the-time-goes.md#the-first-fleet), and now has [a rule of its own](slow-processors.md).
