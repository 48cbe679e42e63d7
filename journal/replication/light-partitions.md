# Idle and lightly used partitions

## The problem

In a pool of 300 partitions on twelve machines, an idle node sent about 320 TCP segments a second, [most likely with the tunnels' own](../clients/crowds-on-many-machines.md#300-partitions), and the 900 of them used 23 cores. Heartbeats and their acknowledgements need 20. With 2,000 commits a second in all, sound leaders gave way hundreds of times.

The [examination](sick-leaders.md) was made for a partition with thousands of commits a second, beside which its 600 messages are nothing. Three things made it run for ever:

- The controller's round, every 10 s, and each backup asked for a read barrier, which counted as use.
- A partition in use was examined for 3 s after any wait of 10 ms.
- Machines with 75 nodes have such waits all the time, and the examinations crowded them more.

## Use

| Option | Verdict |
|---|---|
| No read counts | A leader that only serves reads would never be found sick |
| Use is so many reads in a row | A guess, and the controller's rounds are 250 ms apart while it works |
| **The reader says whether it is the nodes' own upkeep** | Chosen. A follower's ask carries that in a last byte, which 0.6.0 ignores |

The probes of a partition in use now leave with its heartbeats, so they and their answers share those segments.

## Examinations

| Option | Verdict |
|---|---|
| Probe a light partition every 100 ms, not 12 | Not built. Followers of 0.6.0 would keep their pace, and seem the worse. By arithmetic, lost packets would take twice as long to show |
| A ration of examination | Not built. A leader that fell sick after it was spent would not be found |
| A higher bar for all | Not built. It slows every verdict on quiet machines, and some noise passes any fixed bar |
| **A bar that rises with the examinations that use has not paid for** | Chosen. A busy partition, and one on quiet machines, is judged as before |

A use pays for 3 ms, so 330 batches a second pay for all. Each KiB counts too, since an overloaded leader makes few batches, and needs the examination to excuse its disk.

**A trap.** A wait on one way alone counted as harm even outside an examination, when the followers time nothing to set against it. With long rests between examinations, two noisy followers would have convicted a sound leader. In debt, such waits now count for nothing.

The simulation has one client with a pause of up to 400 ms. *Crowded* is twelve waits of 10 to 30 ms a second on each node. The figures are the median and the longest of 21 seeds, in seconds until another node leads.

| | With no bar | With the first bar |
|---|---|---|
| A crowded partition's messages a second | 619 | 246 |
| Crowded: the leader pauses | 2.3, 4.3 | 2.3, 4.3 |
| … is starved | 0.58, 0.63 | 0.64, **2.1** |
| … its disk stalls | 7.3, 9.4 | 6.3, 12.3 |
| Quiet: it pauses; is starved | 2.2, 2.2; 0.56, 0.75 | The same |
| … its disk stalls; it loses packets | 3.4, 6.3; 2.5, 7.0 | 3.4, 5.4; 2.5, 7.0 |
| Three busy clients: pauses; starved; stalls; loss; no client reaches it | 2.2; 0.55; 2.3; 1.5; 1.1 at the median | The same |

Disks are weighed by commits and not by probes, so few commits show a stall slowly, with or without the bar.

### A wrong guess: the bar needs no limit

We reasoned that noise which holds the bar above a sick leader's waits would excuse that leader anyway. But the debt outlasts the noise. A tester starved one follower for 40 s, and a leader that then paused for 60 ms in 200 was never found (1948). Each step below was timed with those before it.

| Step | What the simulation showed |
|---|---|
| Both ways must pass the bar, so one slow follower runs up no debt. An examination goes on while the accounts *rise*, since that follower has left a credit. A debt fades within seconds once waits end | The tester's case is found. But a starved leader among crowded followers took up to 4.9 s |
| A leader in debt measures its cores, and starvation needs no bar | 0.55 s at the median, and 0.65 at most. Pauses took 3.3 and 6.2 |
| Nor does a stall on both ways | Pauses take 2.8 and 4.7, against 2.3 and 4.3 with no bar. The crowded partition sends 155 messages a second |
| The bar stops at 0.25 s | 197 messages, and 334 at 0.2. Alone it found no more, and is kept for noise that never quite ends |
| A wait that was let pass begins an examination once the debt is gone | After a spell of both followers the leader is found in 7.0 s, against 15 to over 30. With no bar it is 3.3 |

**Why no bar was low enough.** A heartbeat that a pause has delayed sets the time of the next, so heartbeats fall into step with regular pauses, and their probes miss all but the first. With no bar that first one is enough.

On real nodes, `testing/stress/crowd rehearse --each 6 --clients 21` ran both builds at once, on two shared cores each. An idle node sent 40.3 segments a second before, and 29.5 after. At 7 commits a second for each partition it sent 81 and 65, with its answers to clients that still polled.

`testing/stress/sick_nodes.py --rate 1000` ran once for each, with the first bar, on shared cores. The longest waits, old and new, were 27 and 20 ms for a kill, 218 and 211 for pauses, 54 and 33 for starvation, 473 and 228 for loss, and 1,483 for both when no client reached the leader.
Commits were back in the same whole seconds, after one election each. The script failed the new build on its reads after the kill and the starvation: their p99 of 2 to 4 ms was over twice a usual 1 ms, where the old build's usual was 2 to 3.

Heartbeats were left alone. Fewer would slow the failover of a silent leader, and they are within the aim of 50.

## Held calls

A node with a held `Locate` looked at itself every 2 ms. It now looks when its replica announces a change, and twice a second for what nothing announces: a fence that moves within a term, and a directory that is gone.

## How many callers move a leader

Bug 1817: a leader believed complaints once a second's bytes were a quarter of the usual. At 7 commits a second that is chance, and after one large value it lasts for minutes.

| Option | Verdict |
|---|---|
| Count commits in place of bytes | It mends the large value, and not the chance |
| Only count callers | Two lossy clients outvote one sound one, and a few light ones a gateway |
| Count any connection that sends something | A health check on the leader's own machine would keep it for ever |
| **Both: the commits have stopped, and more callers complain than commit** | Chosen. It moves no leader that the old rule kept |

A caller is a process, as in a node's [shares](../network/shares.md). Those already know when each last committed, so a commit pays nothing for this.

**A mistake.** The first form asked for three to one, and counted complaints by machine, in the belief that shares did so too. A tester showed that two light processes then outvoted six machines (1947).

A caller that stays cut off gets many tries at a chance lull, so the silence that it takes grows from 1 s to 2 while complaints last. A leader that all have lost is left as soon as before: 1.5 s in `stuck/leader-behind-a-closed-port-never-gives-way`.
