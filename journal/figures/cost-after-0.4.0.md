# What the fixes after 0.4.0 cost

`4483ac46` and `0c43588a` ran in turn, three times each, on 32 quiet cores. Each run was 12 s of `shardroot bench` at 25,000 commits a second,
on pinned nodes with 4,096 shards and 1 ms added to every fsync. Both builds used thin LTO. No run had an error or a wrong answer.

| Setting | Build | p50, ms | p99, ms | First node's CPU, µs a commit |
|---|---|---|---|---|
| A lone node, two cores | Before | 3.1, 3.0, 3.0 | 16, 14, 8 | 30, 28, 29 |
| | After | **5.7, 5.5, 5.4** | **22, 17, 23** | 32, 30, 30 |
| Three copies, one core each | Before | 4.6, 4.6, 4.7 | 30, 48, 77 | 23, 23, 24 |
| | After | 4.7, 4.9, 4.8 | **70, 99, 91** | 24, 26, 25 |
| Three copies, two cores, five reads a commit | Before | 3.9, 4.0, 3.9 | 44, 50, 37 | 50, 52, 51 |
| | After | 4.0, 4.3, 4.0 | 41, 92, 39 | 51, 54, 52 |

The lone node's median fits the second sync of [bug 909](../bugs). No fix was timed by itself.
The tail on one core was worse in each pair of runs, and that is not traced. Both builds' tails are far above the README's on this machine.

The same runs, of `4483ac46` and the later `f54ba8f2`:

| Setting | Build | p50, ms | p99, ms | First node's CPU, µs a commit |
|---|---|---|---|---|
| A lone node, two cores | Before | 3.1, 3.2, 3.2 | 6, 19, 14 | 28, 32, 32 |
| | After | **5.8, 6.0, 6.0** | **32, 27, 34** | **34, 35, 35** |
| Three copies, one core each | Before | 4.8, 4.5, 5.1 | 35, 77, 140 | 25, 23, 27 |
| | After | 5.0, 4.7, 5.1 | 96, 65, 58 | 26, 24, 27 |
| Three copies, two cores, five reads a commit | Before | 4.5, 4.1, 4.4 | 62, 50, 74 | 55, 53, 55 |
| | After | 4.0, 4.2, 4.4 | 58, 79, 55 | 51, 54, 54 |

This time the tail on one core lay within 0.4.0's own spread. The lone node is slower again. It no longer defers its logs' syncs (988), which is the likely cause, and was not timed alone.

Once more, after the fixes up to bug 1209. Those serve every connection with h2 itself (198), which shows no cost here.

| Setting | Build | p50, ms | p99, ms | First node's CPU, µs a commit |
|---|---|---|---|---|
| A lone node, two cores | Before | 3.2, 3.1, 3.3 | 7, 10, 20 | 32, 29, 33 |
| | After | **6.0, 5.7, 6.1** | **23, 18, 37** | 34, 32, 34 |
| Three copies, one core each | Before | 4.7, 4.7, 5.0 | 108, 64, 168 | 24, 24, 25 |
| | After | 4.5, 4.9, 5.2 | 46, 51, 125 | 22, 25, 27 |
| Three copies, two cores, five reads a commit | Before | 4.1, 4.1, 4.5 | 70, 68, 47 | 52, 52, 54 |
| | After | 4.2, 4.4, 4.0 | 44, 59, 45 | 53, 55, 52 |

## The last build

`4483ac46` and `e3fe095c`, as above, but for 30 s a run, and 15 s for the lone node. The disk was ext4 with no journal. No run had an error or a wrong answer.
The host was crowded at first: the cores waited for it 151, 0 and 1 s in the runs before, and 46, 16 and 0 s in those after.

| Setting | Build | p50, ms | p99, ms | First node's CPU, µs a commit |
|---|---|---|---|---|
| A lone node, two cores | Before | 3.5, 3.3, 3.4 | 6, 14, 15 | 35, 34, 35 |
| | After | **7.6, 5.8, 6.2** | **48, 11, 31** | 48, 33, 37 |
| Three copies, one core each | Before | 8.7, 4.3, 4.7 | 130, 14, 178 | 34, 21, 24 |
| | After | 7.0, 4.8, 4.9 | 183, 19, 56 | 34, 25, 26 |
| Two cores, five reads a commit | Before | 7.9, 3.6, 4.0 | 45, 12, 16 | 57, 46, 51 |
| | After | 7.2, 5.0, 4.1 | 45, 23, 17 | 59, 57, 52 |
| Four cores, likewise, 35,000 a second | Before | 13.2, 4.1, 4.7 | 108, 11, 18 | 52, 45, 51 |
| | After | 7.4, 5.5, 4.2 | 33, 22, 13 | 56, 54, 47 |

Only the lone node's cost stands out from the spread.
