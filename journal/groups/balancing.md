# Balancing

## The problem

With fixed placement, the hottest of 8 real partitions took 1.5 to 2.4 times the mean of the commits.

## The rule

A partition has a share of load and one of size. A move must lower the sum of their fourth powers, by as much as possible for its bytes.

| Question | Chosen | Not chosen |
|---|---|---|
| How load is known | Leaders sample one commit in 16, by position | Counters for each range, which a split makes useless, and which cannot say where to cut |
| How a range's bytes lie | 256 keys at even steps through its tables and logs | A scan |
| An empty pool | Each partition's worth of positions counts as 250 MB | Nothing moves: a new partition would then get no new groups |
| A new leader | Size stands in for load, less and less over half a window | Saving loads |
| When a range last moved | The age of its take, in its store | The controller's memory |

Reads are not counted.

## What was measured

`python3 testing/pool balance`: 8 partitions of three, 8,000 commits/s and 2,000 groups with Pareto loads, of at most 0.6 of a partition. Every three windows of 20 s
each load gets a new lognormal factor. The figures are the hottest partition over the mean in the third window of each of five spells, counted from the clients' results.

| Version | Seed | Hottest over the mean | Moves | Went back |
|---|---|---|---|---|
| Off, with windows of 2 s | 1 | 1.48, 2.44, 1.56, 1.94, 1.81 | 0 | |
| Greedy, with no return for 7 windows | 1 | 1.05, 1.26, 1.05, 1.14, 1.06 | 98 | 2 |
| No return for 30; room is made if large groups pass 1.1 | 1 | 1.05, 1.26, 1.09, 1.10, 1.10 | 83 | 0 |
| **The same, if they pass 0.9** | 1 | 1.06, 1.07, 1.10, 1.07, 1.11 | 69 | 0 |
| | 2 | 1.05, 1.10, 1.08, 1.07, 1.06 | 44 | 0 |
| | 3 | 1.05, 1.09, 1.08, 1.08, 1.04 | 51 | 0 |

The last three had up to 1.32 in the first window after a shift, and 1.13 in the second. A run has 15 windows, so the rule of 30 forbids every return in it.
The limit of 0.9 was chosen on seed 1.

The 1.26 was two groups of 0.6 and 0.5 in one partition. Either would have overfilled any other, so no single move was a gain. Now the best target is treated as
if it had the group already, and sheds small ranges until the move is one.

Eighth powers were tried in `tests/controller/balance.rs`. They gave 1.09 for 1.11 on such a pair and 1.10 as before elsewhere, with 5 to 22% more moves, and were not kept.

At first a range was cut only once for each move. One partition that grew to ten then overfilled its first targets, which had to rest, and after four simulated days one had 0.63 of the mean.
