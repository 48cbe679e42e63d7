# Where the time goes

The main job ran on one partition, then ten, then 153, and then on ten and 155 through more faults. The latest comes first. [The rig](../testing/rig/README.md#where-the-time-goes) says how each row is measured. All of it took 726 core-hours.

## The fleet

**The question.** Ten partitions on three cores a node kept their load through every fault. Do hundreds, when a zone takes a third of all leaders at once, and does the median partition's tail stay that of ten?
Ten cannot show the slowest machines of hundreds, nor so many elections at one catalogue. Two cores a node shed load, and on three, 208 partitions are the most that fit into the cores to be had.

**The answer. They keep every promise, and miss both aims:** 99.87% saved against 99.9, and a median partition's p99 of 8 times that of ten against 1.25. The floor's was 2.4 times that of ten, and the hosts took six times as much.

**This is half of the customer's size.** The 667 machines for 208 partitions were refused, as was anything over 500. So it ran on 155 partitions: 465 machines of three cores, a spare, and 31 of four for the load.
The build is `be9440ec`. It is one run of 180 s, and [scale](../docs/scale.md#method) has the command, the faults and the machines. It took 351 core-hours, of which 134 went to starting them.
The seed was picked beforehand to strike no partition twice and to copy no old disk after second 36, and the rig's own faults began by second 60, not 84. That kept its slow copies out of the way, and spared the fleet some double faults that ten partitions had.

| | Ours | The limit |
|---|---|---|
| Commits saved | 696,610,622, with 902,220 requests refused | All that were due, about 697.5 million |
| Time taken | 182.2 s | 180 s, when the last was due |
| A commit's p50, p99 and p99.9 | 17.3 ms, 1,507 ms, refused | 8.6, 58, 120 ms: the floor's, with no fault |
| Three machines' CPU for a commit | 160 µs | 67 µs at most |

| Phase | Half | 90% | The last |
|---|---|---|---|
| Founding the cluster, which is one command | | | 10.3 s |
| From the load's end to a partition's last answer | 17 ms | 46 ms | 2,221 ms |
| From a fault's end to full health, seen every 5 s | 13 s | 27 s | 109 s |
| A partition's p50 | 17 ms | 28 ms | 152 ms |
| A partition's p99 | 287 ms | 2,523 ms | Refused |
| The floor's p99 | 30 ms | 80 ms | 195 ms |
| A generator's lateness at its p99 | 13 ms | 133 ms | 4,227 ms |

The next two tables leave out the slowest tenth of the partitions.

| A commit's stage, ms | Typical | The slowest 1% inside a leader |
|---|---|---|
| Its turn, and the queue | 1.2 | 19 |
| Ordering | 0.3 | 2 |
| Writing the shards and the record | 1.4 | 12 |
| The leader's sync | 2.1 | 19 |
| **Then a follower** | 3.9 | **76** |
| **The client, and its round trip** | **7.5** | Not measured. A backlog waits there |

| A machine's time | Leaders | Followers |
|---|---|---|
| Computing | 22% | 20% |
| Sending: the node's threads | 11% | 5% |
| … the tunnel, and the kernel's threads | 14% | 9% |
| On disk: syncing, and waiting for it | 3%, 3% | 3%, 4% |
| The observer and the rig | 3% | 3% |
| Waiting for the host | 8% | 16% |
| Waiting for work | 36% | 39% |
| The node's threads that wait for a core, on average | 1.9 | 1.8 |
| Its threads' turns, and the packets sent, each second | 11,600; 3,000 | 8,200; 1,200 |

| Why a partition's second was slow | Of the slowest tenth | Of the quickest half | The median p99 then, ms |
|---|---|---|---|
| **A fault, until its partition was well** | **45%** | 19% | 53 |
| The host took a fifth of the leader's machine | 15% | 2% | 75 |
| The leader's cores were full | 0% | 0% | 467 |
| **The generator's host** | **37%** | 8% | 71 |
| Both followers' hosts | 2% | 6% | 45 |
| None of those | 2% | 65% | 26 |

**With three cores the leader's own work no longer makes the tail.** Full cores were behind half of the slowest seconds of the first fleet, and almost none here. Faults and hosts took their place.

- **The last were pairs with a withheld machine.** Seven partitions refused all but 82 of those requests. Six had a copy away or catching up, and a host that took 53 to 71% of one of the other two. The seventh had no fault then, and two machines whose hosts took half.
- **The zone's cut cost 52 partitions waits of 1.5 to 3.9 s,** where ten partitions with all their copies had 0.3 at most. It took 6 s to reach all machines. In the three logs that we read, the election took 0.2 s at most once it had the votes.
  But one follower had lost its leader two seconds before the other did, or the leader had lost only its callers. The fleet's rate fell to 2.7 million for a second. That is probably most of the p99 of 1.5 s.
- **The generators are part of the figure.** Five partitions kept 2.4 of a generator's four cores busy, and its host took 0.4. The first fleet had four to each, and a quarter of the lateness.
- **Before the zone's cut, the median second's p99 was 39 ms,** beside 30 for the median partition's floor.
- **Leaders moved 157 times:** 88 for slow answers, 19 for [power](replication/slow-processors.md), 19 back to their zone, 14 for their callers and 17 for other reasons. No partition moved more than twice for power.
- **The rig excused 24 rests.** They are those of eight partitions, and each had an election in that rest or in the two seconds before it.

**What stands in the way** is that a pair runs at the pace of its worse machine, so a follower needs less CPU for each commit: it takes 0.85 of a core, against a leader's 1.06. After that come a quicker way out of a cut that only some can see, and quieter generators.

## Ten partitions through every fault

**The questions.** No fleet has met a power loss, a cut, a lost machine or a zone that is cut off under the full load. Do ten partitions on two cores a node keep their load through those,
with five partitions to a generator, which is what 300 would need? And does the time of a fixed piece of work tell which machines are slow at ours, so that a leader could hand over by it?
One machine has neither processors that differ nor power to lose, and ten partitions are the fewest that give each fault its own.

**A second question,** since two cores shed 2%: do they still, once a slow leader hands over, and do three cores carry it? The answer picks the machines for the fleet.

**A third question,** since that rule flapped: does its cure stop that, and do two cores carry the load then?

**The answer. Three cores carry it, and two do not.** With one copy away, every commit needs both of the others. In each run some such pair had a machine that was twice as slow, or whose host took a large part of it,
and on two cores that one cannot keep up. No handover mends that. The runs took 49 core-hours, and no check found a loss or a wrong answer.

Each run of the first table has 180 s of load, and the same faults: two kills, an empty and an old disk, two power losses, two cuts, a lost leader, and a zone cut off for 12 s. [Slow processors](replication/slow-processors.md) has the rules.

| | 2 cores, `4c06cdf3` | 2 cores, the first rule | 2 cores, its cure | 3 cores, the first rule |
|---|---|---|---|---|
| Requests refused | 931,591 | 225,437 | 478,228 | 0 |
| … in partitions | 3 | 2 | 1 | |
| p50 and p99, ms | 23, refused | 30, 4,030 | 21, refused | 11, 77 |
| The median partition's p99 | 1,059 | 498 | 284 | 35 |
| The floor's p50 and p99 | 10, 91 | 5.9, 23 | 6.8, 31 | 5.6, 24 |
| The median generator's lateness at its p99 | 6.5 | 6.7 | 10 | 6.3 |
| Cores that a host took: the median and the most | 0.10, 0.61 | 0.10, 0.97 | 0.14, 0.60 | 0.05, 0.45 |
| Handovers for power, and for other sickness | 0, 15 | 16, 20 | 2, 9 | 2, 0 |

The columns met different machines, so they do not rank the builds. These two ran for 144 s with only the rig's faults, starved and stuttering leaders among them, on the first rule:

| | 2 cores | 3 cores | The aim |
|---|---|---|---|
| Requests refused | 0 | 0 | Under 0.01% |
| p99 with no fault, and the floor's, ms | 424, 59 | 45, 28 | 1.5 times the floor's. Three cores had 1.6 |
| The fleet's p99 | 418 | 50 | Twice that with no fault |
| A leader's machine waited for work | 17% | 32% | |

- **Both fail the rig's verdict,** since one fault of ten was skipped. It was drawn for a partition whose old disk the rig was still preparing: copying a store of that age takes it 16 to 21 s.
- **Two faults at once stop a partition.** The old disk was still catching up when the zone took another copy, so that partition saved nothing for 4 to 8 s in three of the runs. Its generator then fell behind, and refused nothing.
- **The lost machine was replaced after 64 to 91 s,** and not 24. By their rule, three missing nodes of thirty put the brakes on.
- **Idle partitions change leaders too,** up to four times in a minute on two cores, for slow answers to a few empty commits. It was not traced.
- **A leader that could call out and not be called** kept its lead for all 6 s of such a cut, in one rehearsal on one machine. It was not traced.

**Why the rig failed the first fleet.** `status` asks each node by itself, and a new leader's first entry has no `seq`. So for 86 ms of one handover on one machine, it showed the new fence beside an old leader that had no lag and had not yet saved that entry.
The rig took such a node for checkpointed under a steady leader, and its checkpoint two seconds later for idle writes. It now also looks at the fence a second earlier. Still only one of a node's two rests can be excused.

## The first fleet

**The question.** Ten partitions on two cores a node refused nothing. Where does the time go in a fleet of the customer's size on such machines, and does anything grow with it? Ten cannot show
the slowest machines of hundreds, nor a founding and a map of that size on a real network. The layout that would fit all 300 partitions into the cores to be had shed load, so this is the most that fit on two cores a node.

**This is half of the customer's size:** 153 partitions of three and not 300, since no more than 500 machines could be had. They are 459 of two cores, and 39 of four for the load.
The build is `fda9df07` with the change of `0479c47b`. It is one run of the standard load for 180 s, with 35 of the rig's own faults, of all eight kinds, and none from outside. It took 248 core-hours, of which 110 went to starting them.

| | Ours | The limit |
|---|---|---|
| Commits saved | 688,283,402, with 226,409 requests refused | All that were due, about 688.5 million |
| Time taken | 180.98 s | 180 s, when the last was due |
| A commit's p50, p99 and p99.9 | 14.3, 326, 1,360 ms | 5.6, 37, 112 ms |
| Three machines' CPU for a commit | 147 µs | 67 µs at most |

The load is an open loop, so the limit that matters is a commit's wait. It is the floor's, run at the same rate on the same machines straight afterwards, for 20 s and with no fault.
By arithmetic it is two round trips of 2.6 ms and a sync of 1. The floor sends more and smaller packets than we do, so its CPU is no least.

| Phase | Half | 90% | The last |
|---|---|---|---|
| Founding the cluster, which is one command | | | 14.6 s |
| From the load's end to a partition's last answer | 16 ms | 41 ms | 980 ms |
| From a fault's end to full health, seen every 5 s | 12 s | 36 s | 46 s |
| A partition's p50 | 14 ms | 27 ms | 128 ms |
| A partition's p99 | 95 ms | 449 ms | Refused |
| The floor's p99 | 22 ms | 50 ms | 367 ms |
| A generator's lateness at its p99 | 3.4 ms | 9.1 ms | 12 ms |

The next two tables leave out the slowest tenth of the partitions.

| A commit's stage, ms | Typical | The slowest 1% inside a leader |
|---|---|---|
| Its turn, and the queue | 1.4 | 19 |
| Ordering | 0.4 | 8 |
| Writing the shards and the record | 2.2 | 26 |
| The leader's sync | 2.3 | 8 |
| Then a follower | 3.4 | 23 |
| The client, and its round trip | 4.3 | Not measured. A backlog waits there |

| A machine's time | Leaders | Followers |
|---|---|---|
| Computing | 24% | 21% |
| Sending: the node's threads | 14% | 8% |
| … the tunnel, and the kernel's threads | 23% | 15% |
| On disk: syncing, and waiting for it | 7%, 2% | 8%, 3% |
| The observer and the rig | 5% | 5% |
| Waiting for the host | 4% | 5% |
| Waiting for work | 22% | 35% |
| The node's threads that wait for a core, on average | 2.8 | 1.6 |
| Its threads' turns, and the packets sent, each second | 13,700; 3,100 | 9,500; 1,300 |

| Why a partition's second was slow | Of the slowest tenth | Of the quickest half | The median p99 then, ms |
|---|---|---|---|
| A fault | 10% | 3% | 49 |
| The host took a fifth of the leader's machine | 7% | 0% | 115 |
| **The leader's cores were full** | **49%** | 1% | 73 |
| The generator's host | 9% | 10% | 41 |
| None of those | 24% | 86% | 31 |

**The machines were busy, so each needs less to do.** The typical commit takes 2.5 times the limit, and the median partition's p99 four times. Only 17 of the 119 partitions with no fault were within 1.5 times their floor.

- **The last were slower machines.** Two partitions with no fault shed 151,000 requests. Each leader was about 85% busy at 18,000 to 24,000 commits a second, beside a follower at 30 to 50%.
  Its waits counted as its own load, so it did not hand over in time. The third had two machines whose hosts took half of them, and was two seconds behind before its fault began.
- **Leaders moved often.** Partitions with no fault had 59 handovers for slowness, and 26 back to their zone. Around them the median second's p99 went from 56 ms to 36, by way of 133. Some of that would have passed by itself.
- **The median second's p99 swings from 28 to 46 ms,** with a period of 15 s. That is the checkpoints' period. It was not traced further.
- **Nothing was seen to grow with the fleet.** A commit's CPU was 147 µs against 143 in ten partitions, and a second in which another partition was hit had the same p99 as any other.
- **The verdict fails.** Leadership went back to its zone at second 222.0, and the old leader wrote 56 KiB in the rest that began at 223. The rig excused an election's writes only if a look at second 222 showed it pending, as it did for the other two nodes. That is [mended](#ten-partitions-through-every-fault).

**What stands in the way** is a leader's 36 µs a commit, on machines that take as much again for their network and their host. In order of the gain that we expect: hand over to a quicker processor, by the CPU that each copy takes for the same entries;
fewer turns of threads; and fewer messages, since probes and heartbeats for reads are probably over half of a leader's writes to its peers. The first has since been built, [another way](replication/slow-processors.md).

## Ten partitions

**The questions.** Do ten partitions on two cores a node keep their load through faults and sick leaders, on machines whose hosts hold them back? And since a leader needs half as much again as a follower,
do six cores shared by one leader and two followers serve better than two cores each? The answer picks the machines for 300 partitions. One partition cannot give it, since machines differ more than the choices do.

**A second question,** from the first run: sick leaders gave way late and to the wrong follower, and slow ones took only 1,000 commits at a time. Do the cures for those work on such machines? Old and new take turns on the same ones.
The first cure made one-core leaders flap, so the second is tried on one, two and four cores.

**A third question:** with those cures, which machines carry ten partitions through every fault of the rig's: two cores a node, four, or six for three nodes?

**The answer.** Two cores and four both carried the load, and six for three did not. [Crowded leaders](replication/crowded-leaders.md) has the cures. These runs took 71 core-hours. The last three columns ran at once, on the fleet's build.

| | 2 cores, `79ac05ee` | 2 cores | 4 cores | 6 for three nodes, 15 partitions |
|---|---|---|---|---|
| Faults | 24 | 6, and 4 skipped | 10 | 3, and 2 skipped |
| Requests refused | 50,331 | 0 | 0 | 341,481 |
| p50 and p99, ms | 13, 877 | 22, 424 | 14, 255 | 21, 979 |
| p99 with no fault, and the floor's | 54, 22 | 301, 42 | 72, 68 | 1,204, 145 |
| Cores that a host took: the median and the most | 0.07, 0.36 | 0.15, 0.88 | 0.51, 2.55 | 0.6, 3.17 |
| A leader's machine waited for work | 26% | 20% | 37% | 23% |
| The chief cause of the slowest seconds | A fault | A fault, or full cores | A fault | The leader's host |

The aim was a p99 within 1.5 times the floor's with no fault, and at most twice that with them. Four cores met the first and missed the second. Two cores missed the first.

- **Wrong guess: sharing a machine evens out a leader and two followers.** It may, but a crowded host then holds back three partitions at once, and an heir's machine already has a leader. An earlier run of twelve such partitions shed 0.2%.
- **Skipped faults.** Three of the four were one partition's, whose follower had both cores full and fell behind for the whole run. The others were not traced.
- **The runs that timed the cures left no time to rest** in their first round, so they fail the rig's check of idle writes.

## Three machines and a generator

**The question.** What does a real network add to a commit, and how much of that is ours? Thirty machines had a p99 of 27 to 94 ms where one machine has 7, and nothing said what those machines could do at best.
One machine cannot say: its packets cost little, and a round trip takes microseconds. One partition is the smallest fleet that has a network.

**The answer.** The leader's cores, and the hosts that withhold them. The disk is 1 to 4% of a leader's time. On four cores our p99 was within 1.5 times the floor's in two runs of five, and on two cores in none. One core does not carry the load.

The build is `79ac05ee` with thin LTO, under the standard load at 25,000 commits/s for 45 s, with an observer and a recording client beside each node and 1 ms added to each sync. The machines are virtual, with AMD EPYC cores
that differ up to twofold, on crowded hosts. Their network runs through tunnels on those cores. These runs took 8 core-hours.

**The limit** is the floor, in `testing/floor`, run on the same machines straight afterwards: it passes the same bytes on, syncs them on two copies and answers, and does nothing else.
By arithmetic it is two round trips and a sync, 6 ms. With one partition each phase has one end, so there is no half and no 90% yet.

| The first run of each size | 1 core | 2 cores | 4 cores |
|---|---|---|---|
| Saved of 25,000 a second | **15,791** | All | All |
| p50 and p99, ms | 1,049, refused | 22.5, 268 | 8.4, 19.2 |
| The floor's | 19.7, 117 | 5.5, 11.7 | 21.4, 142† |
| Three machines' CPU for a commit, µs; the floor's | 130; 38 | 127; 76 | 178; 47 |
| A typical commit, ms: the queue, and ordering | 6.0 | 3.0 | 0.8 |
| … writing the shards and the record | 13.7 | 5.0 | 0.7 |
| … the leader's sync | 4.4 | 3.2 | 1.8 |
| … then a follower | 24 | 6.1 | 2.2 |
| … the client and its round trip | 395 | 3.1 | 2.9 |
| The slowest 1% inside the leader, ms: the same four | 26, 80, 6, 20 | 25, 26, 5, 24 | 1, 0.5, 2.5, 11 |
| The leader's machine: computing | 30% | 26% | 14% |
| … sending, and the tunnel with the kernel's threads | 15%, 25% | 15%, 21% | 11%, 15% |
| … syncing, and waiting for the disk | 8%, 0% | 6%, 1% | 5%, 4% |
| … the observer and the rig | 6% | 5% | 3% |
| … waiting for its host, and for work | 17%, 0% | 15%, 12% | 6%, 43% |
| Its threads that wait for a core, on average | 3.7 | 4.1 | 0.6 |
| Why the slowest tenth of the seconds were slowest | Its cores were full | Its host in 75%, full cores in 25% | A follower's answer |

† Hosts took 1.5 cores from its generator and 1.1 from its leader.

The hosts' load changes from minute to minute, so a run and its floor can meet different weather. Here are all the pairs, as our p99 and the floor's:

| | 1 core | 2 cores | 4 cores |
|---|---|---|---|
| ext4 with no journal | Refused, 117; refused, 89; refused, 98 | 268, 12; 303, 51 | 19, 142; 31, 20 |
| ext4 with a journal, on a loop device | Refused, 112 | 108, 17 | 64, 13 |
| `customer` with groups and five reads a commit | | 367, 14 | 26, 22 |
| With an idle loop on every core | Refused, 76 | 72, 32 | 44, 23 |

- **Wrong guess: the hosts are slow to wake a halted core.** A loop at idle priority keeps every core awake. The hosts still took 8 to 18%, and the floor got no better.
- **A fuller probe,** which also keeps the shards' logs and roots, had p99s of 41, 276 and 25 ms in one run of each size. Its leader took 11 to 17 µs a commit, where ours takes 36 on two cores.
- **On two cores the leader's threads take turns 11,000 times a second, for 300 batches.** Checkpoints have 1,750 of those. It writes to its peers 1,420 times, where the batches need 600.
