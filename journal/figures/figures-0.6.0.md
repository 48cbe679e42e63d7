# Figures of release 0.6.0

These measurements were in the manual of 0.6.0, where "this build" is a build of that release. [Performance](../../docs/performance.md) has the current figures.
**All had one to 25 clients, in one process.** To run such a setting now, add `:few` to it.

## The production setting

**No target of this setting is met in all three runs,** and each is missed by under 1 ms. They are a p99 of 7 ms on one core a copy, and of 10 ms at 40,000 commits/s on two and 75,000 on four.

Three copies each have their own cores, their own ext4 with a journal and 4 GiB, and 1 ms is added to every fsync. `customer` has five reads a commit, and 1,000 groups. To run it, as root:

```sh
python3 testing/production 1:standard:25000 2:customer:40000 4:customer:75000 --rounds 3 --server OLD --server NEW
```

Release 0.5.0 and `be9440ec` took turns on a 32-core AMD EPYC virtual machine, both with thin LTO, and both loaded by the newer client. It first touched 96 GB of its memory, since a new machine's first touch of a page is slow.
The first two loads ran side by side, for the 120 s that the targets ask for. The shorter runs have fewer flushes, and give more weight to a new store's slow start.
Waits are in ms, run by run, and *steady* leaves out the first five seconds. No request failed, and no answer was wrong.

|Load, cores a copy, commits/s|Build|Median|p99|Steady p99|Steady p99.9|Reads' p99|Leader's µs a commit|A follower's|
|---|---|---|---|---|---|---|---|---|
|`standard`, 1, 25,000|0.5.0|4.6, 4.5, 4.4|9.2, 8.0, 7.4|8.3, 7.9, 7.2|16, 12, 11|3.7, 3.6, 3.2|27, 26, 26|22, 21, 21|
||**This build**|4.3, 4.2, 4.1|**7.9, 7.3, 6.6**|7.4, 7.1, 6.4|11, 11, 8|3.5, 3.3, 2.7|31, 29, 28|23, 22, 21|
|`customer`, 2, 40,000|0.5.0|6.3, 5.5, 5.2|28.7, 19.7, 11.8|28.5, 19.3, 11.5|42, 28, 17|173, 101, 31|40, 39, 38|40, 40, 39|
||**This build**|5.2, 4.9, 4.8|**10.1, 8.5, 8.6**|9.9, 8.1, 8.3|16, 14, 13|10.6, 8.8, 8.2|38, 36, 36|35, 34, 33|
|`customer`, 4, 75,000, 60 s|0.5.0|7.1, 7.4, 7.6†|24.8, 19.6, 21.4†|17.9, 18.9, 20.9†|27, 26, 29†|19, 21, 27†|34, 34, 35|38, 39, 39|
||**This build**|5.8, 6.0, 5.8|**10.3, 9.9, 10.4**|9.7, 9.5, 9.9|19, 13, 14|10.0, 9.9, 10.1|32, 35, 33|31, 33, 31|
|`customer`, 2, 25,000, two runs of 45 s|**This build**|4.3, 4.4|**6.2, 6.5**|6.0, 6.4|7, 10|4.7, 5.0|40, 41|36, 37|

† The generator was late, or the host withheld cores.

One core holds, but kept within 7 ms only once, and its leader takes about a tenth more CPU than 0.5.0's. Two cores held in two runs of three, and four in one. The goals of 35,000, 50,000 and 100,000 commits/s were not tried on this build.
[The journal](../commits/production-rows.md) says where the time goes.

**Four cores do not hold three times what PostgreSQL does.** In two runs of 12 s on that machine, PostgreSQL on four cores a copy had p99s of 6.3 and 6.6 at 12,500 commits/s, 7.4 and 7.8 at 17,500, and 9.6 and 9.5 at 25,000. No higher rate was tried.
It had [tmpfs and no checkpoint](../../docs/performance.md#beside-postgresql), and ran beside the table's last row.

[Scale](../../docs/scale.md) has separate machines. [The journal](figures-0.4.0.md) has earlier builds, storage costs and other systems.

## Chat traffic

**No row has been shown to hold,** since none had three runs. `fanout`, `uneven`, and `edits` on 4 GiB kept within the limits in one. The others missed.

These are in the production setting, at 25,000 commits/s, in turn with release 0.5.0 under one client. The build is `99743d8f` with the read path of `fab5810a`, so it lacks this release's [placing of threads](../commits/cores.md).
Two or three rows shared a 32-core AMD EPYC virtual machine, except for the bursts. Waits are in ms, run by run. No request failed, and no answer was wrong.

```sh
python3 testing/production 2:history:25000 4:fanout:25000:1GiB --seconds 60 --server OLD --server NEW
```

|Load, cores a copy, memory|Seconds|p99|0.5.0's|Reads' p99|0.5.0's|A follower's µs a commit|0.5.0's|
|---|---|---|---|---|---|---|---|
|`history`, 2, 4 GiB†|60|**11.1, 10.1**|**17.9**|12.3, 10.6|**89**|48, 48|58|
|`history`, 2, 1 GiB†|60|**16.9, 15.4**|**35**|**490, 614**|**668**|57, 55|60|
|`edits`, 2, 4 GiB†|60|8.6|9.9|6.6|7.9|43|53|
|`edits`, 2, 1 GiB†|60|**10.0**|9.3|7.5|8.6|48|55|
|`customer`, 2, 1 GiB†|60|**12.3**|9.4|12.1|11.7|51|57|
|`fanout`, 4, 4 GiB†|45|7.1|6.9|4.8|4.4|55|54|
|`fanout`, 4, 1 GiB†|50|8.3|6.4|5.5|4.4|54|56|
|`uneven`, 4, 4 GiB|45|6.6|6.6|5.6|5.1|54|63|
|`uneven`, 4, 1 GiB|50|6.6|7.1|5.6|5.5|64|68|
|`rush`, 4, 4 GiB†|15|**88**|**99**|11.8|**31**|72|53|
|`rush`, 4, 1 GiB†|40|**76**|Not run|**15.7**||75||
|`crowd`, 4, 4 GiB†|15|**108**|**117**|**21.5**|**20.9**|70|56|

A bold wait is over its limit. † The generator was 1.0 to 1.6 ms late at p99, or up to 4.7 in bursts.

**On two cores with 1 GiB, `customer` and `edits` wait longer than in 0.5.0.** On two cores the median commit takes 5.2 to 6.2 ms, against 4.4 to 4.9.
`rush` and `crowd` come in bursts of 200,000 commits/s, which is more than a leader can take. [The journal](../reads/read-heavy-loads.md#a-second-round) says where the time goes.

## The method of 0.4.0

The build is `993a28c4`, with the settings of the [`dist` profile](../../docs/performance.md#builds), on 32-core AMD EPYC virtual machines. Three new copies share one disk, each on its own cores, with 1 ms added to every fsync.
Other cores load them over loopback. Commits are due at Poisson times, and a wait counts from then. No answer was wrong. To run such trials:

```sh
python3 testing/production 2:customer:25000:plain --rounds 3 --server target/dist/shardroot
```

`shardroot bench --help` describes the loads. Each machine first touched 30 GB of memory. To avoid freshly deleted inodes, which slow the creation of logs,
stores lay under `chattr +T`, and each trial followed `d=$(mktemp -d); chattr +T $d; mkdir $d/{0,1,2}`.

## Three copies of 0.4.0

These had no journal, unless stated. Waits are in ms, run by run, at 25,000 commits/s unless stated.

|Load, cores a copy, length|Median|p99|Reads' p99|Holds|
|---|---|---|---|---|
|`standard`, 1, 60 s|4.9, 4.8, 4.5|9.0, 8.3, 6.6|3.3, 2.7, 2.0|Yes|
|`customer`, 2, 60 s|4.4, 4.4, 4.1|9.5, 9.7, 7.4|6.7, 9.0, 5.7|Yes|
|`customer`, 4, 60 s, 35,000/s|4.0, 4.1, 4.1|8.9, 7.1, 7.8|4.4, 4.6, 4.6|Yes|
|The same, 40,000/s|4.7†, 4.1, 4.3|11.6†, 8.5, 8.2|8.9†, 5.5, 5.0|No|
|The same, 60,000/s|13†, 7.7†, 5.5|78†, 53†, 16|Refused†, 465†, 13|No|
|With a journal: `standard`, 1, 30 s|4.9, 5.0, 4.7|15, 33, 10.1|2.5, 2.6, 1.7|No|
|With a journal: `customer`, 2, 30 s|4.9, 4.1, 4.1|23, 14, 14|6.0, 3.9, 4.2|No|

† The cores waited 12 to 54 s in all for their host, and otherwise under 1.5.

The generator was under 1 ms late at p99, except for the marked runs at 60,000/s: up to 1.5. The journalled ext4 was in a loop file.
Runs under 60 s miss most flushes, and give more weight to a new store's slow start.

In [three later runs](figures-0.4.0.md#after-the-fix-of-bug-840), `customer` on two cores missed once, at 146 ms on a crowded host.

**Other missed targets.** `customer` should have a median of 4 ms on two cores, and hold 60,000/s on four. On `standard`, a leader takes 23 to 25 µs a commit and a follower
18 to 21, without their helper processes; the targets are 22 and 15.

## Timers

These are three runs each of `testing/production 2:customer:RATE --seconds 20`, with `--load=--expire-after=3s` for timers on half of all messages.

| Commits a second | Timers | The leader's µs for a commit | Steady p99 of commits, ms | p99 of reads, ms |
|---|---|---|---|---|
| 40,000 | None | 41, 42, 44 | 11, 11, 88 | 11, 12, 101 |
| 32,000 | Half | 51, 53, 53 | 13, 16, 16 | 11, 11, 12 |
| 40,000 | Half | Overloaded | 123, 2,458, 2,802 | 807, and in two runs they failed |

So with timers it carries 80% of the rate on the same CPU, but with a longer tail. **Leave room:** an overloaded leader is late with its timers, and then reads of their keys wait.

**A million timers of one group that fall due together** should leave other groups' p99 under 20 ms. That has not been shown on three copies. The group's reads wait until the keys that they would show are gone.

| Setting, three runs each | Other groups' p99 in the worst second, ms | All were gone after |
|---|---|---|
| An earlier 0.6.0, with three copies and 25,000 commits/s | 48, 90, 266 | Over 25 s |
| `99743d8f`, with one copy and 3,000 commits/s | 112, 78, 88 | 20 and 18 s |
| **`200e280f`, the same** | **25, 15, 13** | 12 and 17 s |

The first row is of `testing/stress/timer_flood.py`, beside `customer`. The other two took turns under the same loads, with the store in memory, on three cores of a crowded machine, so their waits include the machine's. Their first runs did not note the end.
Those figures are of 0.6.0. Since [the index of timers](../groups/timer-index.md#cost), a commit that sets one takes up to twice the CPU, and a flood three times as long.
The last build mends [the cause of the long waits](../groups/timers.md#the-floods-spikes). That commits with no timers pay under 1% for them has not been shown.
