# Crowds on many machines

## The questions

**300 partitions.** 0.6.0 collapsed under 1,000 clients and 2,000 commits a second in all. Its clients and nodes have since lost their feedback, on four cores and a few partitions. Does a pool of the real size now fail no commit, also when all clients start at once, a zone is killed or silent, or a client's machine stalls?
The faults grew with clients times partitions, and 900 nodes with 1,000 clients leave one machine of 32 cores no idle time. So it takes the same 17 machines as the run that showed them.

**A busy partition.** Do 1,000 clients get 25,000 commits and 125,000 reads a second from copies on four cores over a real network? On one machine a send also does its receiver's work, and no packet waits.
Partitions share nothing, so one comes first. It shows whether the machines' tunnels can carry a packet for each request. More are worth their cost only if it can.

**The pool again.** After its first run the client gained a `Locate` after each pause, and the leaders' rules changed. Do its figures stand? And was the killed zone slow only because it had 244 of the 300 leaders?

All of it took 59 core-hours. The machines were virtual, with AMD EPYC cores, tunnels for a network, and crowded hosts. Waits are in ms, and each run was made once.

## 300 partitions

`testing/stress/crowd` ran it, as [the manual](../../docs/scale.md#many-clients) says. The first run is of `0979e21d` with thin LTO, and the second of `e3784309` with none. **No commit failed, of 841,496 and 962,075, and no counter was wrong.** 0.6.0 had failed 16%.

| The second run | p50, p99, longest | Generator late, p99 | Sick handovers | A node's segments/s | A client's segments, and dials, a commit | Nodes' machines: cores used, withheld |
|---|---|---|---|---|---|---|
| Idle, 60 s | | | 0 | 33 | | 16, 13 |
| All start at once, 10 s | 74, 3,835, 5,826 | 2,552 | 26 | 201 | 25, 1.7 | 44, 14 |
| The next 50 s | 36, 552, 1,737 | 44 | 88 | 154 | 19, 1.2 | 41, 15 |
| The next 210 s | 28, 336, 1,718 | 39 | 238 | 143 | 15, 0.74 | 43, 11 |
| The next 60 s | 16, 95, 302 | 6 | 57 | 135 | 12.4, 0.41 | 44, 7 |
| A clients' machine stalls for 5 s, 30 s | 16, 4,006, 5,291 | 3,818 | 15 | 126 | 11.8, 0.36 | 43, 8 |
| A zone is silent, 30 s | 27, 193, 568 | 7 | 0 | 62 | 15, 0.45 | 28, 5 |
| It is back, 50 s | 19, 145, 637 | 5 | 59 | 142 | 13.5, 0.34 | 46, 9 |
| Another is killed, 30 s | 20, 2,051, 6,398 | 42 | 0 | 61 | 25, 1.2 | 26, 6 |

| The first run | | | | | | |
|---|---|---|---|---|---|---|
| Idle, 40 s | | | 0 | 36 | | 21, 20 |
| All start at once, 10 s | 78, 17,311, 26,438 | 6,789 | 41 | 228 | 24, 1.6 | 47, 12 |
| Seconds 210 to 275 | 37, 478, 1,328 | 78 | 23 | 126 | 11.2, 0.49 | 40, 23 |
| The stall, 30 s | 28, 5,235, 6,830 | 4,433 | 4 | 111 | 9.3, 0.38 | 40, 23 |
| The silent zone, 33 s | 40, 321, 849 | 13 | 0 | 61 | 12, 0.53 | 30, 19 |
| The killed zone, 30 s | 144, 9,854, 14,504 | 58 | 0 | 84 | 36, 2.3 | 29, 20 |

A node's segments are divided by all 903, so with a zone away the rest send half as much again. In the first run a host took two thirds of one clients' machine, and the bucket's two cores were full at first.

**The old figures counted the tunnels.** The kernel's count of TCP segments includes theirs, which here made it about three times that of the nodes' own network. 0.6.0's 320 and 111 were most likely counted so. By that count an idle node now sends 104, and the nodes' machines use 16 cores where they used 23.
On one machine, with no tunnel, [the same count](../replication/light-partitions.md) fell from 40 to 30.

### What stands in the way

**Handovers (1957).** With no fault of ours there were 409 in 330 s, and 263 in 275 s in the first run. All of those were for answering far more slowly than the followers. They came in 25 bursts, each from one machine.

| The most that a host withheld, in the second of it or the three before | Of the 409 handovers | Of all seconds of all machines |
|---|---|---|
| Over a third of what the machine wanted | 90% | 26% |
| Over a fifth | 96% | 47% |

So nearly all left a machine that was sick by the manual's words. But that sickness moves from host to host within seconds, so a handover gains little. We did not slow the verdict, since the manual promises one in about 2 s. Only machines with all of their time can show whether any remain.
Complaints, which caused hundreds under 0.6.0, caused none in the second run. The first had one, in the catalogue (1945), and two verdicts of a stopped disk.

**Examinations.** A node sent 135 segments a second under load, and about 90 while a zone was away, when there can be no way between followers to time. On one machine it sends 60 to 65. Stalls of 100 ms are common on such hosts, and one that both ways share always begins an examination.

**A client's segments.** Each client makes two commits a second among 300 partitions, so after five minutes one commit in eight is still its first at that partition. Each handover has it dial again too. It made 0.4 dials for each commit, with their `Locate`s and ranges.
The first run reached 9.3 in the half minute of its stall. Since then a commit after a pause first asks its leader for a sign, which mends bug 1950 and by the two runs' difference costs about three segments.

**A killed zone (1958).** It had 244 leaders in the first run, and about 78 in the second. All had heirs within 2 s. But each clients' machine then sent about 130,000 more packets, or 500 for each client, with hardly more dials. That took a sound machine 3 s, and a starved one 8.
So the leaders' number was only part of it. A silent zone, which closes no connection, cost 568 ms at most. What those packets are was not traced.

**Leases (1959).** In the first run, half a minute after the kill, ten leaders on one starved machine found their leases ended, and commits waited up to 13 s. The catalogue had two nodes left, one of them on that machine, and kept losing its leader. A node that is paused for a second gives its lease up, which would explain it. The second run had none.

## A busy partition

The build is `56d7cebe`. Each copy had four cores of a machine of eight, so that its tunnel had others. Three machines of eight had 24 generators, for 30 s, or 25 with the floor. The rates ran on one store, which was not new for the later ones.

```sh
shardroot bench --workload customer --rate 25000 --follower-reads --connections 1000 --groups 1000 --seed S --part I/24 --start-at T --histograms 1 --addr COPIES
```

| Commits/s | | Commits' p50, p99 | Reads' | Generators late, p99 | A copy's cores | The fullest tunnel's cores | Cores withheld from a machine |
|---|---|---|---|---|---|---|---|
| 5,000 | Ours | 30, 107 | 29, 126 | 3.7 | 1.0–1.3 | 0.49 | 0.6–4.0 |
| | The floor | 24, 185 | 27, 224 | 11 | 0.4–0.5 | 0.42 | 1.3–4.1 |
| 12,500 | Ours | 24, 492 | 25, 489 | 9.4 | 1.5–2.1 | 0.75 | 0.2–3.5 |
| | The floor | 30, 1,286 | 36, 905 | 8.5 | 0.6–0.7 | 0.74 | 1.1–4.6 |
| 25,000 | Ours | 41, 1,868 | 44, 750 | 15 | 2.2–2.6 | 0.82 | 0.5–3.4 |
| | The floor | 46, 795 | 170, 1,876 | 2.8 | 0.7–0.8 | 0.92 | 0.1–3.0 |

Nothing failed, no answer was wrong, and the leader never changed. **The copies carry the rate with over a core to spare, and the waits are the machines'.** The floor's are as long, at any rate. A tunnel never used over a core, and a follower's carried 120,000 packets a second.

So ten partitions were not run. They would have cost ten times as much, to measure more of the same hosts. The question needs machines with a real network card and all of their time.
