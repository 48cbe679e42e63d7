# Where the time goes

## Three machines and a generator

**The question.** What does a real network add to a commit, and how much of that is ours? Thirty machines had a p99 of 27 to 94 ms where one machine has 7, and nothing said what those machines could do at best.
One machine cannot say: its packets cost little, and a round trip takes microseconds. One partition is the smallest fleet that has a network.

**The answer.** The leader's cores, and the hosts that withhold them. The disk is 1 to 4% of a leader's time. On four cores our p99 was within 1.5 times the floor's in two runs of five, and on two cores in none. One core does not carry the load.

The build is `79ac05ee` with thin LTO, under the standard load at 25,000 commits/s for 45 s, with an observer and a recording client beside each node and 1 ms added to each sync. The machines are virtual, with AMD EPYC cores
that differ up to twofold, on crowded hosts. Their network runs through tunnels on those cores. [The rig](../testing/rig/README.md#where-the-time-goes) says how each row is measured. These runs took 8 core-hours.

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

## Ten partitions

**The questions.** Do ten partitions on two cores a node keep their load through faults and sick leaders, on machines whose hosts hold them back? And since a leader needs half as much again as a follower,
do six cores shared by one leader and two followers serve better than two cores each? The answer picks the machines for 300 partitions. One partition cannot give it, since machines differ more than the choices do.

**A second question,** from the first run: sick leaders gave way late and to the wrong follower, and slow ones took only 1,000 commits at a time. Do the cures for those work on such machines? Old and new take turns on the same ones.
The first cure made one-core leaders flap, so the second is tried on one, two and four cores.
