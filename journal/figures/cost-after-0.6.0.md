# What the fixes after 0.6.0 cost

**These runs show no cost in the commits' p99, and none under `customer`. The standard load on one core may have become a little slower.**
There, reads' p99 was higher in every run: 3.2 to 3.9 ms, against 3.1 in all three before. A commit took about 4% more of the leader's CPU in two runs, and 5% less in the third.
Neither build held 10 ms in all three runs of the standard load. Under `customer`, only the later one did.

`f7d91fae` (0.6.0, "before") and `e2114df7` ("after") ran in turn, three times each, on a quiet machine of 32 cores, a virtual one with AMD EPYC. No fix was timed by itself, and later commits were not timed.
Both were built with `cargo build --release --locked -p shardroot`, whose profile is the same in both. Each was loaded by its own `shardroot bench`, at 25,000 commits/s in an open loop, with a new seed for each run and no warm-up:

    python3 testing/production 2:customer:25000 1:standard:25000 --seconds 30

That is the production setting, but **for 30 s and not 120, and with four clients for `customer` and one for `standard`,** where a real partition has 1,000.
Each of three copies is pinned to its own cores, with 4 GiB, 4,096 shards and 1 ms added to every fsync. It has a new ext4 with a journal and `lazytime`, on a loop device whose image is in memory.
`vm.dirty_expire_centisecs` was Linux's default, 3000. No run had an error or a wrong answer.

Waits are in ms, and a bold one is over its limit. The first four columns of them count the whole run, with a new store's first five seconds, and "steady" leaves those out.
"CPU" is each copy's µs for a commit, and "busy" is its share of its cores, both with the leader first. "Steal" is the share of the cores' time that the host withheld, and "late" is the generator's own p99.

| Setting | Build, run | p50 | p99 | p99.9 | Reads' p99 | First 5 s, p99 | Steady p99 | Steady p99.9 | CPU, µs | Busy, % | Steal, % | Late |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Two cores each, `customer` in 1,000 groups, four clients | Before, 1† | 5.5 | **13.7** | 27.3 | 13.1 | 22.8 | 13.2 | 19.5 | 49.5, 45.3, 45.6 | 62, 57, 57 | 0.2 | 1.2 |
| | Before, 2 | 4.8 | 8.5 | 36.1 | 6.2 | 33.0 | 7.5 | 11.1 | 44.7, 39.7, 39.7 | 57, 51, 50 | 0.1 | 1.0 |
| | Before, 3† | 5.3 | **11.8** | 39.7 | 9.6 | 32.4 | 9.3 | 33.5 | 47.6, 42.6, 42.6 | 61, 54, 54 | 0.8 | 1.2 |
| | After, 1 | 4.4 | 7.0 | 26.5 | 5.3 | 21.8 | 6.5 | 7.4 | 40.6, 36.7, 36.6 | 54, 48, 47 | 0.0 | 0.9 |
| | After, 2† | 4.9 | 9.2 | 27.0 | 7.6 | 24.3 | 8.6 | 11.8 | 45.4, 40.5, 41.2 | 59, 51, 52 | 0.3 | 1.2 |
| | After, 3† | 4.9 | 8.1 | 34.6 | 6.1 | 29.4 | 7.1 | 9.2 | 45.1, 39.7, 40.2 | 60, 51, 51 | 0.1 | 1.0 |
| One core each, `standard`, one client | Before, 1 | 4.2 | **11.4** | 63.7 | 3.1 | 61.2 | 6.8 | 9.7 | 29.1, 21.6, 21.5 | 74, 58, 57 | 0.0 | 0.7 |
| | Before, 2 | 4.2 | 9.9 | 58.1 | 3.1 | 54.8 | 6.8 | 9.5 | 29.2, 21.5, 21.5 | 73, 58, 57 | 0.0 | 0.7 |
| | Before, 3 | 4.2 | **39.9** | 93.2 | 3.1 | 90.1 | 6.5 | 8.9 | 29.4, 21.8, 22.2 | 74, 58, 59 | 0.0 | 0.7 |
| | After, 1 | 4.4 | 8.6 | 39.4 | 3.6 | 36.9 | 7.5 | 10.8 | 30.4, 22.8, 22.9 | 77, 60, 59 | 0.1 | 0.8 |
| | After, 2 | 4.4 | **34.0** | 84.0 | 3.9 | 80.9 | 7.8 | 10.7 | 30.5, 22.7, 22.6 | 77, 60, 58 | 0.1 | 0.8 |
| | After, 3 | 4.0 | 7.7 | 33.3 | 3.2 | 30.5 | 6.8 | 8.7 | 27.8, 20.5, 20.5 | 71, 56, 55 | 0.0 | 0.7 |

† The generator was over 1 ms late, or the host withheld over 0.2%, so the run partly measured the machine. That does not prove the cause of a miss, which was not traced.
The standard load's misses come from a new store's first five seconds, which weigh four times as much here as in a run of 120 s. Its steady p99 was under 8 ms in every run.

| Median, after over before | p50 | p99 | Steady p99 | Reads' p99 | Leader's CPU | Followers' CPU |
|---|---|---|---|---|---|---|
| `customer` | 0.92 | 0.69 | 0.76 | 0.64 | 0.95 | 0.94 |
| `standard` | 1.05 | 0.75 | 1.10 | 1.16 | 1.04 | 1.05 |

**Under `customer`, the two builds' ranges overlap in each column,** and four of the six runs are marked, so none of these counts as a gain.
The leader wrote 2,498 to 2,552 bytes a commit in both builds under `customer`, and 2,142 to 2,162 under `standard`. The largest copy's memory peaked at 823 to 827 MiB and at 552 to 558.

**Under `standard`, the later build's median is above the earlier one's whole range** in p50, steady p99, reads' p99 and CPU. Only for the reads do the ranges not overlap, and there by just 0.1 ms.
The later build's third run had the lowest p50 and CPU of all six, and in its two slower runs the host withheld a little more and the generator was a little later. So three runs cannot tell a cost of about 1 µs a commit from the machine's drift.

If that cost is real, these are guesses from the diff, and nothing was profiled:

- In `crates/store/src/pipeline/order/round.rs`, the leader now calls `timing`, `Request::marks` and `lives::amend` for each commit. That would not explain the followers, whose CPU moved as much.
- In `crates/server/src/net/http2.rs`, `serve` now reads the clock each time that a connection is polled.

These loads do not aim at the paths that changed most, such as keys with timers and preserved deletes, so they say little of what those cost.

## The fixes of stalls and memory

`8c068549` against `42aaecee`, in turn, on a quiet machine of 32 AMD EPYC cores, with `testing/production`. Each build had its own generator. Nothing failed, and no answer was wrong.

| Setting | Build | p99, ms | Reads' p99 | Leader's CPU, µs a commit | Client's, µs a request |
|---|---|---|---|---|---|
| `4:customer:25000`, 1,000 clients, 30 s | Before | 8.2†, 7.9, 7.4 | 8.4, 8.5, 7.3 | 108, 105, 103 | 52, 48, 46 |
| | After | 8.1, 7.5, 8.1 | 9.0, 7.0, 9.2 | 109, 104, 108 | 52, 45, 51 |
| `2:customer:40000:few`, 12 s | Before | 9.9, 9.1, **14.5** | 6.6, 5.7, 6.2 | 32, 31, 30 | 11, 11, 11 |
| | After | 8.5, 9.7, **12.8** | 6.4, 6.0, 6.7 | 31, 30, 33 | 11, 11, 12 |

The ranges overlap in each column. Both misses come from a new store's first seconds, after which the p99 was under 6.5 ms.
These loads have no letters, timers, feeds, gateway or large values, so they say nothing of what the fixes cost there.
