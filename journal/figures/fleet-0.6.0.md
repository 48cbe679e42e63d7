# Scale, as 0.6.0's manual had it

Each partition of the fleets here had one client. [Scale](../../docs/scale.md) has the current figures.

**155 partitions on 465 machines of three cores saved 3.87 million commits a second, through 46 faults of single machines and a zone that was cut off.** No check found a lost commit or a wrong answer.
**That is 99.87% of what was offered, and the target is 99.9%. Their p99 was 1.5 s with the outages, and 287 ms in the median partition. The target is 15.** The least that any three copies need on those machines was 58.

## Method

[The rig](../../testing/rig/README.md) offers the standard load, at 25,000 commits/s, to each partition of three. The load comes from separate machines of four cores, five partitions to each, so percentiles include outages.
Those also run the catalogue, and have no faults. Stores start empty, and every fsync has 1 ms added. They are on ext4 with no journal, except on the machines that lose power. Each node has an observer and a recording client beside it.

| Fault, for 10 to 12 s | Of 155 partitions | Of 10 |
|---|---|---|
| Kills, and pauses | 13, 5 | 2, 0 |
| Old disks, and empty ones | 5, 4 | 1, 1 |
| Power losses, and machines cut off | 9, 9 | 2, 2 |
| A leader's machine is lost for good, and a spare replaces it | 1 | 1 |
| A zone is cut off, with a copy of every partition | 1 | 1 |

The machines are virtual, with AMD EPYC cores whose speeds differ up to twofold, about 3 ms apart. Their network runs through tunnels on those cores, and their hosts are crowded.
So the same machines then run the *floor*, a program that only passes the same bytes on, syncs them and answers, for 20 s and with no fault. Each column is one run of 180 s, with thin LTO.

```sh
python3 -m rig machine --host $ME --hosts $HOSTS --loaders $LOADERS --lose $LOST=$SPARE --lead 75 --duration 180 --settle 60 \
    --faults kill,pause,old-disk,empty-disk --fault-seconds 12 --fail-share 0.02 --fault-partitions 136 --faults-until 60 --seed 41 \
    --floor shardroot-floor --data DATA --work WORK --out RESULTS
```

The other faults come from outside: the lost machine at second 10, the power losses at 25, the cuts at 50 and the zone at 135.

## Separate machines

| | 155 partitions, 3 cores a node | 10 partitions, 3 cores | 10 partitions, 2 cores |
|---|---|---|---|
| Saved commits/s | 3,870,059 | All 250,000 | 247,334 |
| Requests refused | **902,220**, in eight partitions | 0 | **478,228**, in one |
| The fleet's p50, p99 and p99.9, ms | 17, **1,507**, refused | 11, **77**, 4,096 | 21, **refused**, refused |
| The median partition's p99, ms | 287 | 35 | 284 |
| The floor's p50 and p99, ms | 8.6, 58 | 5.6, 24 | 6.8, 31 |
| The median generator's lateness at its p99, ms | 13 | 6.3 | 10 |
| Cores that a host took from the median machine | 0.31 | 0.05 | 0.14 |
| Recorded requests, and sampled roots, checked | 1,293,690 and 593,038 | 85,873 and 48,183 | 78,999 and 33,461 |
| The rig's verdict on the promises | Passes | Passes | Passes |
| The nodes' core-hours for a billion commits | 100 | 97 | 65 |

The first column is of `be9440ec`, and the others of slightly earlier builds.

![The rate and the p99s of 155 partitions, and how many had a fault](fleet-0.6.0.svg)

The plot draws a refusal, and a second with no answer, as a wait of ten seconds. `cluster init` took 10 s for the 465 nodes, and `cluster status` 0.4 s.

The zone's cut took up to 6 s to reach every machine. Meanwhile a third of the partitions had waits of 1.5 to 3.9 s, as their leaders changed.

**Give a node three cores at least, and all of their time.** While one copy is away, every commit needs both of the others. Seven of those eight partitions had a machine whose host took over half of it, six of them while a copy was away or catching up. The eighth refused 82 requests.
On two cores, ten partitions refused 0.5 to 2.1% of their load in each of three runs. One core saves only 14,000 to 20,000 commits a second. The [journal](../where-the-time-goes.md) has every run, and says where the time goes.

## 300 partitions

These have not been run on separate machines, since no more than 500 could be had. Partitions share nothing on the data path, and a commit's CPU did not grow from ten to 155. The tail did, on more crowded hosts.
So **by extrapolation** 7.5 million commits a second take 900 machines of three cores or more.

A pool of that size ran as 900 processes on one 32-core machine, in memory, with 100,000 groups and 1,000 commits/s:

```sh
python3 testing/pool fleet --partitions 300 --shards 4
```

| Event | Result |
|---|---|
| 36 nodes are killed | Spares replace them in 51 s, with `--replace-after 40s` |
| A zone is cut off | The brakes hold within 7 s, and no node is replaced |
| 30 partitions are added | Each has 0.96 of the mean share within 94 s |
| 312,260 commits are checked | Each was applied once, in order, with no error |
| The pool is idle | No file changes |

The whole catalogue took at most 0.3 of a core.

## Many clients

An idle client keeps four connections, however large the pool. With `testing/pool crowd --replicas 1`, 50 clients that had each used 60 partitions kept 200 sockets, and 420 while one partition was down.

A client that cannot find a group has one node look for it. If that fails, it asks one more partition each second, however large the pool.

**1,000 clients of 300 partitions have not been shown to work.** An earlier 0.6.0 then asked every partition at once, and with all 900 nodes on one 32-core machine, new clients' first commits timed out. That run has not been repeated.
With 30 partitions on three cores that their nodes alone had filled, 25 new clients took 16 to 31 s to begin, and one reached 84 of the 93 nodes. So start a large pool's clients a few at a time.
The [journal](../clients/large-pools.md) has these runs.

## A restored pool

`testing/pool restore` times how long after `cluster restore` ends every range serves. With all nodes on three shared cores and tmpfs, one run each, that was 0.9 s for 16 lone partitions, and 8.1 s for 32 of three copies.
The target of 100 partitions in 10 s has not been shown: those cores could not carry their restore.
