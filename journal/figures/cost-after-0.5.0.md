# What the fixes after 0.5.0 cost

**These runs show no cost in the p99 or in CPU.** Neither build held 10 ms in all three runs of `customer`, and both did under the standard load.

`797f5fd2` (0.5.0, "before") and `d432885d` ("after") ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. No fix was timed by itself, and later commits were not timed.
Both were built with the later one's `release` profile: thin LTO, with one codegen unit for [five crates](../testing/build.md). Each was loaded by its own `shardroot bench`, at 25,000 commits/s in an open loop.

The runs used the production setting. Each copy is pinned to its own cores, with 4 GiB, 4,096 shards and 1 ms added to every fsync. It has a new ext4 with a journal and `lazytime`, on a loop device whose image is in memory.
`vm.dirty_expire_centisecs` was Linux's default, 3000. Three copies ran for 120 s, and the lone node for 30 s. No run had an error or a wrong answer.

Waits are in ms. The first four columns of them count the whole run, with a new store's first five seconds, and "steady" leaves those out.
"Busy" is each copy's share of its cores. "Steal" is the core-seconds that the host withheld, and "late" is the generator's own p99.

| Setting | Build, run | p50 | p99 | p99.9 | Reads' p99 | First 5 s, p99 | Steady p99 | Steady p99.9 | Busy, % | Steal | Late |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Three copies, two cores each, `customer` in 1,000 groups | Before, 1† | 4.5 | **12.1** | 32.1 | 13.1 | 15.6 | 12.1 | 33.0 | 72, 69, 71 | 0.3 | 1.1 |
| | Before, 2 | 4.4 | **10.3** | 19.6 | 14.9 | 30.0 | 10.1 | 14.8 | 73, 69, 69 | 0.5 | 1.0 |
| | Before, 3 | 4.2 | 7.5 | 13.6 | 7.7 | 22.1 | 7.4 | 10.7 | 70, 69, 68 | 0.3 | 0.9 |
| | After, 1 | 4.4 | 8.1 | 15.2 | 8.3 | 23.4 | 7.9 | 11.6 | 73, 71, 72 | 0.7 | 1.0 |
| | After, 2† | 4.4 | **12.8** | 27.4 | 14.0 | 24.6 | 12.7 | 25.7 | 69, 68, 71 | 1.5 | 1.0 |
| | After, 3 | 4.2 | 8.0 | 19.7 | 8.0 | 34.0 | 7.8 | 12.0 | 71, 66, 68 | 0.3 | 1.0 |
| Three copies, one core each, `standard` | Before, 1 | 4.3 | 7.4 | 30.2 | 3.1 | 38.4 | 7.2 | 10.0 | 65, 54, 54 | 0.1 | 0.7 |
| | Before, 2 | 4.6 | 9.1 | 143.4 | 4.1 | 152.6 | 8.1 | 11.3 | 68, 57, 59 | 0.2 | 0.7 |
| | Before, 3 | 4.6 | 8.9 | 70.7 | 3.6 | 78.8 | 8.3 | 14.5 | 67, 57, 58 | 0.3 | 0.7 |
| | After, 1 | 4.2 | 7.1 | 60.9 | 2.8 | 72.2 | 6.8 | 9.7 | 63, 51, 52 | 0.1 | 0.6 |
| | After, 2 | 4.3 | 7.0 | 36.4 | 2.9 | 45.3 | 6.9 | 9.7 | 64, 52, 52 | 0.1 | 0.6 |
| | After, 3 | 4.4 | 8.0 | 92.2 | 3.1 | 105.0 | 7.6 | 15.0 | 68, 54, 53 | 0.1 | 0.7 |
| A lone node, two cores, `standard` | Before, 1 | 5.2 | 7.3 | 26.8 | 1.2 | 24.1 | 6.9 | 8.4 | 45 | 0.1 | 0.6 |
| | Before, 2 | 5.1 | 7.1 | 22.5 | 1.1 | 19.2 | 6.7 | 7.6 | 43 | 0.1 | 0.6 |
| | Before, 3 | 5.2 | 7.8 | 24.2 | 1.2 | 20.7 | 6.9 | 8.1 | 44 | 0.0 | 0.6 |
| | After, 1 | 5.3 | 7.7 | 23.0 | 1.3 | 19.6 | 7.1 | 8.6 | 47 | 0.1 | 0.7 |
| | After, 2 | 5.3 | 7.7 | 18.0 | 1.2 | 14.6 | 7.1 | 8.3 | 45 | 0.1 | 0.7 |
| | After, 3 | 5.1 | 7.7 | 26.1 | 1.2 | 23.3 | 6.8 | 7.8 | 43 | 0.0 | 0.6 |

† The generator was over 1 ms late, or the host withheld over a core-second, so the run partly measured the machine. That does not prove the cause of its miss, which was not traced.
In all runs of `customer` the generator was about 1 ms late, which is the most that we accept.

The median p99, after over before, is 0.79, 0.80 and 1.05 for the three settings. The two builds' ranges overlap in each, so none of these counts as a gain or a loss.
A copy wrote 54, 46 and 57 MB/s before, and 54, 46 and 57 to 58 after. Memory was not measured.

Each run of `d432885d` ended with [an upgrade from 0.5.0](../control/rolling-upgrades.md) and [a failover under 10,000 feeds](../reads/lagging-feeds.md), whose figures are in those entries.
