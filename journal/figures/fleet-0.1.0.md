# Fleets before release 0.1.0

These runs were in the manual of 0.1.0. They are the only ones above 39 machines. Their generators ran beside the nodes, so the large
runs' percentiles lack the outages. [Scale](../../docs/scale.md) has the current figures.

## Method

Each machine is a virtual one with AMD EPYC cores and 4 GiB a core. The load is `shardroot bench`'s standard one,
open loop, with 1 ms added to every fsync. A round trip between machines takes 2 ms, so three copies are allowed a
p99 of 14 ms. Processors differ by up to a factor of two between machines, and the network's tunnels use their cores.

Runs start on new stores and last 50 to 150 s: enough for checkpoints and first flushes, and not for deep
compaction. Only a loop device loses its unsynced writes in these machines' power cuts. It is slower than their disks.

## 30 machines under every fault

Commit dd1c329, one run on each kind of disk. Ten partitions of three in three zones, on four cores each, with disks capped at
16,000 IOPS. Three more machines send 25,000 commits a second to each partition, so the figures include every outage.
Ten nodes' clocks are set 2 s to 3 h off, and four of those jump every 7 s. Every machine runs [the rig](../../testing/rig/README.md):

```sh
python3 -m rig machine --host $ME --hosts $H0,…,$H29 --loaders $L0,$L1,$L2 --lose $H3,$H18=$SPARE@100 \
    --duration 150 --faults kill,pause,old-disk,empty-disk --data $DISK/rig --work /var/tmp/rig --out out
```

That plans 6 old disks, 4 emptied ones, 4 kills and 2 pauses. These faults come from outside. They are timed to take one
node of a partition at a time. On plain disks, `--lose` has `@65`.

| Seconds, on loop devices | On plain disks | Fault |
|---|---|---|
| 3–42 | 3–60 | H3 is destroyed, and returns empty |
| 48–54 | The same | H15 loses power. On a plain disk that only kills the node |
| 50–58 and 60–68 | The same | H9 is cut off both ways, and H0 one way |
| 52–65 | | H18's disk is full |
| 56–64 | The same | H24 is paused |
| 82–87 | | A whole zone loses power: H1, H4 and so on |
| 97 | 62 | H18 is destroyed, and then replaced |

| | Loop devices | Plain disks |
|---|---|---|
| The rig's verdict | **Passes** | **Fails:** 2 of its 16 faults were skipped |
| Saved commits/s, of 250,000 offered | 249,978 | 250,038 |
| The fleet's p50 and p99 | 5.9 and 27 ms | 5.5 and 12.9 ms |
| p99 of the median and of the worst partition | 40 and 208 ms | 13.1 and 63 ms |
| Longest wait at any fault | 635 ms | 627 ms |
| From a node's last return to a healthy partition: after a kill, pause or cut | 2 to 7 s | 2 to 6 s |
| After an old disk | 4 to 11 s | 4 to 10 s |
| After an emptied one, with 0.2 to 1.4 GB | 3 to 12 s | 4 to 16 s |
| `cluster replace` to a new machine, under load | 19 s | 22 s |
| Recorded requests, and sampled roots, checked | 78,470 and 48,147 | 79,065 and 49,839 |
| Refused, unknown or wrong; promises broken; roots that no client got | 0 | 0 |
| Observers' lines that said stale, outside faults | 0 of 495,077 | 0 of 575,858 |

![Faults on 30 machines, on loop devices](fleet-0.1.0/30-faults.svg)

**The pass is narrow.** One partition has about 15 s to rebuild 1.4 GB before its next fault is skipped. That took 7 s
on a quick link. Between some of these machines the network carries only 140 MB/s, and there it took 16 s. That is one of
the plain run's two. For the other, the rig's own copy of a directory took longer than it allows.
[The journal](../replication/catching-up.md#back-on-30-machines) has two earlier runs that failed.

**A failure slows only its own partition.** In a passing run of 60 s on 9 such machines at 20b6d83, one partition had three disks
emptied in turn. The other two had a p99 of 8.6 ms. Their median second's was 7.7 ms just after a fault, and 7.4 ms at other times.

**Two nodes of three stop a partition.** When a zone failed in those earlier runs while a partition had another node down or
catching up, that partition waited 6 s, until the zone was back.

## Small machines

Commit 3e48b7f. One partition of three on plain disks, with the load on another machine: 25,000 commits a second for
60 s, three times. Both sizes keep up, with no errors. Neither meets the 14 ms.

| Cores | p50, ms | p99, ms | Why |
|---|---|---|---|
| 1 | 50, 53, 56 | 202, 218, 362 | The leader's core is full. The tunnel takes a fifth of it, and the host up to 15% |
| 2 | 8.5, 9.2, 9.5 | 18, 27, 41 | Background work: the first seconds, which have none, are at 10 to 16 ms |

## 300 machines

A build just before 366d52b, and one run each. Each machine has four cores, and also runs an observer, a recording
client and its share of the load.

| | 300 lone nodes | 100 partitions of three |
|---|---|---|
| Offered, commits/s | 7,500,000 | 2,500,000 |
| Saved, commits/s | 7,442,000 | 2,483,000 |
| Faults | 15 power cuts | 10 power cuts, and 5 machines paused for 8 s |
| The fleet's p50 and p99 | 4.0 and 8.8 ms | 6.7 and 13.6 ms |
| p99 of the median partition | 6.3 ms | 11.2 ms |
| p99 of the worst partition | 43 ms | 3.7 s |
| Refused, unknown or wrong | 0 | 0 |
| Recorded requests, and sampled roots, checked | 237,054 and 226,876 | 230,646 and 212,732 |
| Commits lost, torn or doubled; phantom or backward roots | 0 | 0 |
| Healthy observers' lines that said stale | 0 of 3,359,307 | 0 of 2,968,482 |
| `cluster init` | 3.9 s | 4.1 s |
| A resting node's most memory, and sockets | 19 MiB, 5 | 20 MiB, 14 |

Here a machine's generator fails with it, which is the gap between offered and saved. So the percentiles lack a lone
node's outage, and all that a generator measured before it lost power. A paused generator counts its own pause,
which is the 3.7 s.

The check that a resting node writes nothing failed on 3 of these 600, by one page each. That build let reads
change access times.

![300 lone nodes](fleet-0.1.0/300-lone.svg)

![100 partitions of three](fleet-0.1.0/300-three.svg)

## 999 machines

A build between 366d52b and e1e41e5, and one run. One core each, in 333 partitions of three. The core also runs the
load, an observer and the network's tunnel, so this shows that the rate scales, and says little of latency. Thirty
such machines held 12,000 commits a second in each partition, and fell seconds behind at 25,000, in trials of 20 s.

| | 30 machines | 999 machines |
|---|---|---|
| Saved commits/s in a partition, of 12,000 offered | 11,998 | 11,974 |
| In all | 119,983 | 3,987,000 |
| Faults | None | 10 power cuts, and 5 machines paused for 6 s |
| The fleet's p50 and p99 | 23 and 249 ms | 27 and 383 ms |
| p99 of the partitions with no fault | 249 ms | 362 ms |
| p99 of the median and of the worst partition | 108 and 412 ms | 183 ms and 5.4 s |
| Recorded requests, and sampled roots, checked | 10,152 and 4,251 | 582,337 and 286,830 |
| Refused, unknown or wrong; promises broken | 0 | 0 |
| Healthy observers' lines that said stale | 2.4% | 0.1% |
| `cluster init` | 0.7 s | 10.4 s |
| A resting node's most memory, and sockets | | 20 MiB, 13 |

![999 machines](fleet-0.1.0/999-three.svg)

![Rate against fleet size](fleet-0.1.0/sizes.svg)

## 999 nodes on one machine

Commit fd84d00 on 8 cores, in 333 partitions of three, one run each way.

```sh
cargo bench -p shardroot --bench cluster -- fleet 999 tls    # needs 17 GB of disk
```

| | Without TLS | With TLS | Target |
|---|---|---|---|
| An idle node's resident memory, mean and most | 20 and 21 MiB | 21 and 23 MiB | 30 MiB |
| Its CPU, mean and most, in % of a core | 0.40 and 0.60 | 0.35 and 0.50 | 1 |
| Its open files and sockets, most; bytes written | 21; 0 | 21; 0 | |
| `cluster init` | 7.8 s | 10.2 s | |
| 333 new clients in turn each write to a partition, from one address | 5.7 s | 5.6 s | |
| `cluster status`, three times | 0.32–0.37 s | 0.38–0.43 s | 2 s |
| The same under load, with 52 nodes dead and 50 hung | 1.45–1.50 s | 1.46–1.84 s | 2 s |
| From starting all at once after a kill, to healthy | 5.4 s | 8.5 s | |

The command runs on one core, beside a busy loop and its share of the nodes, and must name exactly the nodes that are
down. The dead include all of partition 0. Meanwhile a client that was given only one of those commits 25,000 times
a second to another partition, with no error.

The certificates are P-256, as `shardroot certs` makes them. With P-384 ones the command is still right, but takes
5.5 to 6.4 s on this machine, whose 8 cores make both sides of every handshake.
