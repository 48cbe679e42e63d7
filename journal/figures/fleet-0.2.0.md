# Fleets after release 0.2.0

These runs were in the manual of 0.3.0. None lost a commit or gave a wrong answer. No fleet met its target for waits, and the one of 900 one-core machines
was overloaded and failed the rig's check. [Scale](../../docs/scale.md) has the current figures.

## Method

Each machine is a virtual one with AMD EPYC cores and 4 GiB a core. The load is `shardroot bench`'s, open loop at 25,000 commits/s for
each partition, from machines that do not fail, so the percentiles include outages. Every fsync has 1 ms added. A round trip takes 2 ms, so
the target p99 is 12 ms for a lone node and 14 ms for three copies. Processors differ by up to a factor of two between machines, and the
network's tunnels take a sixth to a third of a node's cores.

Runs start on new stores. Each figure is from one run of build `a9cac7e`, unless it says otherwise. Only a loop device loses its unsynced writes in these
machines' power cuts; on a plain disk a cut only kills the node. A refused commit counts as an endless wait, so a percentile can be "refused".

## The whole fleet

The standard load for 60 s, through [the rig](../../testing/rig/README.md), with an observer and a recording client beside each node. It came from 75 machines of 4 cores.

| | 300 lone nodes of 2 cores | 300 partitions of three, on 900 machines of 1 core |
|---|---|---|
| Faults | 6 power cuts, on loop devices | 44 nodes at once: killed, paused or emptied |
| Saved commits/s, of 7,500,000 offered | 7,495,447 | **6,186,077** |
| In the slowest partition | 22,975 | 12,235 |
| Requests refused or never sent | 240,032, in 2 partitions | **78.8 million, in 263** |
| The fleet's p50, p99 and p99.9, ms | 9.2, 86, 3,801 | 262, refused, refused |
| p99 of the partitions with no fault, ms | 62 | Refused |
| p99 of the best, the median and the worst partition, ms | 9.0, 23, refused | 446, refused, refused |
| Longest wait at a fault, ms | 4,620, with the machine off for 3 s | Refused in most |
| Recorded requests, and sampled roots, checked | 624,416 and 50,707 | 977,254 and 21,595 |
| The rig's verdict | Passes | **Fails** |
| The nodes' core-hours for a billion commits | 22 | 40 |

![300 lone nodes](fleet-0.2.0/lone.svg)

**One of these cores does not carry 25,000 commits/s** beside an observer, a recording client and the tunnel. Clients refused what their partitions could
not take. Every partition was healthy again 24 s after the load. The verdict fails for two reasons. One fault of 45 was skipped, since its partition was not healthy
in time. And five nodes still wrote 32 KiB to 1.6 MiB from 38 s after the load, when they should have been at rest. Four were in partitions that had kept under
15,000 commits/s. The likely cause has since been found on one machine and removed. The fleet was not run again. Of the 900 machines, 300 had two cores with one offline.
The fleet was not run with three copies on two cores.

## Against 0.1.0

One partition of three with no observer, for 60 s on disks capped at 16,000 IOPS. `8650384` and `07021e7` took turns, three times each, on two sets of machines for each size.
Waits are in ms.

| Cores, and load | Commit p50, 0.1.0 | Now | Commit p99, 0.1.0 | Now | Read p99, 0.1.0 | Now |
|---|---|---|---|---|---|---|
| 4, customer | 11–12 | 9.1–9.6 | 89, 166, 146 | 14.5, 12.9, 13.5 | 80, 105, 150 | 13, 13, 12 |
| Another set† | 12–14 | 11–12 | 37, 55, 32 | 23, 18, 31 | 60, 118, 92 | 20, 15, 14 |
| 2, customer | 46–74 | 15–20 | 522, 1,442, 295 | 307‡, 54, 48 | Refused | 2,638‡, 1,425, 1,442 |
| 2 of 4 online | 52–89 | 15–20 | Refused, 549, 950 | 73, 39, 46 | Refused | 1,024, 68, 287 |
| 1, standard | 40–79 | 13–37 | 680, 259, 179 | **999, 467, 324** | | |
| 1 of 4 online | 22–24 | 13–14 | 106, 196, 385 | 102, 97, 207 | | |

† The generator was 1.1 to 1.9 ms late. ‡ 6,774 requests were refused; no other run of the new build here refused any. Both builds had the new client, which is what refuses.

The target of 14 ms was met in two runs of six on four cores, and in none on fewer. On two cores, reads fall behind in the second half of a run. On the one-core machines the
p99 is worse than in 0.1.0: most seconds are better, but each run has spells of a few seconds that were not traced. At 50,000 commits/s on four cores both builds fell behind, and saved
40,000 to 47,000 and 45,000 to 47,000 a second.

## The customer load under every fault

Ten partitions of three on 4-core machines, for 190 s. Plain disks are capped at 16,000 IOPS. Four nodes' clocks are 2 s to a day off.

```sh
python3 -m rig machine --host $ME --hosts $H0,…,$H29 --loaders $L0,…,$L9 --lose $H28=$SPARE@120 --grow-at 20 \
    --duration 190 --fault-seconds 12 --seed 2 --faults kill,pause,old-disk,empty-disk,damage,tight-disk \
    --workload customer --bench='--follower-reads --connections=4' --data $DISK/rig --work /dev/shm/rig --out out
```

The rig causes 14 faults, with each kind among them. The last partition starts as a lone node and grows to three. From outside it then gets a
power cut, a cut of the network both ways, one a single way, and a pause, and H28 loses power for good. At second 182 a whole zone is cut off for 4 s.

| | Plain disks | Loop devices |
|---|---|---|
| The rig's verdict, at the first run | Passes, no fault skipped | Passes, no fault skipped |
| Saved commits/s, of 250,000 offered | 249,757 | 249,998 |
| Requests refused, of 285 million | 377,865, in 2 partitions | 22,879, in 2 |
| The fleet's p50 and p99, and the median second's p99, ms | 12, 1,335, 19 | 12, 412, 19 |
| Longest wait with one copy out, ms | 1,655 | 1,401 |
| `cluster add-replicas`; `cluster replace` | 9 s; 23 s | 11 s; 24 s |
| Recorded requests, and sampled roots, checked | 89,031 and 57,781 | 89,081 and 57,988 |

A leader that is cut off or paused can cost more than the target of 1 s. On plain disks the zone's cut caught one partition during a repair. With two copies out it
waited 5 s, and most of the refusals are its backlog.

![The customer load under faults, on plain disks](fleet-0.2.0/faults.svg)

## Thirty minutes

The first set of 4-core machines above, with an observer each and no backup.

```sh
shardroot serve --cluster c --memory 1GiB --history 512MiB --fsync-delay 1ms ...
shardroot bench --addr A --workload customer --follower-reads --connections 4 --warmup 5s --duration 1800s
```

It saved 25,001 commits/s with no wrong answer, in 1,090 MiB a node, and **missed every target for waits**. Commits had a p50 of 18 ms and a p99 of 87. Of the reads, 1.6% were refused.

| Minutes | The median second's p99, ms: commits | Reads | Longest commit |
|---|---|---|---|
| 0 to 6 | 14 | 20 to 22 | 34 |
| 6 to 12 | 18 to 22 | 27 to 34 | 93 |
| 12 to 18 | 34 to 41 | 89 to 236 | 197 |
| 18 to 30 | 41 to 60 | 424 to refused | 1,679 |

The cores were over 90% busy by the 18th minute, probably because a read costs more as the data outgrows the store's cache. From the 11th minute the fleets above were being started and run on the same
hosts, which may have slowed it too. In the stalls of over 300 ms the generator was about as late. Some shorter ones may be [the kernel's flusher](../storage/long-runs.md#3-the-kernels-flusher), which is not fixed.

## Sizing a 2 TB node

Above 40 GB a node, only a forged store has been run, which says nothing of real disks.

| | For 25,000 commits/s | Why |
|---|---|---|
| Cores | 4 | With five reads a commit, each of three copies used under 2. A lone node with 62,500 reads/s used 2.6 |
| Memory | `--memory 8GiB` or more, on 16 GiB | The process took 8.1 GiB. Reads bypass the page cache. With rising or counted ids, a cold get is [one disk read, and the latest 20 three](../storage/directory.md#on-the-forged-store) |
| Disk | 3 TB, writing 100 MB/s | [Extrapolated](figures-0.1.0.md#data-beyond-memory). Space is up to 1.5 times the live data, plus history. Each committed byte is written about 5 times if ids rise or count, and 8 if not |
| IOPS | 16,000, plus the cold reads' | With a tenth of the reads asking for any key, three copies together made 36,000 disk reads a second |
| Descriptors | 20,000 or more; 524,288 keeps every table open | With fewer than one a shard, logs are reopened and their tails written twice. An open adds 3 µs to a read |

These are `--bench large` at that rate, on four pinned cores a node of an overloaded 32-core Xeon virtual machine. The volume was in memory, with 1 ms added to each sync. Phases lasted 20 s, so hours are extrapolated. No answer was wrong.

| Forged 2 TB | Commit p99, ms | Read p99 | |
|---|---|---|---|
| One node, commits alone, three runs | 9.5, 9.9, 19 | | After `kill -9`, commits wait up to 4.3 s, and their queue is gone in 7 to 8 |
| With 62,500 reads/s: the median second of minute 5; of minute 22 | 12; 11 | 10; 9 | In minutes 11 to 15, [beside other heavy work](../testing/forged-store.md#twenty-two-minutes), 9% of reads were refused |
| Three copies, five reads a commit, an observer each | 14 | 10 | For the first 7 s reads wait for indexes, and a seventh are refused |
| Those, and a first backup | 15 | 10 | 172 MB/s, or 3.2 hours |
| Those, and a rebuild | 19 | 17 | 313 MB/s, or 1.8 hours. The longest commit took 70 ms |
