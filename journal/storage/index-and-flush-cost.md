# What the log's index and a flush cost a copy

## The problem

Once [appends were cheap](../commits/helper-process.md), the largest parts of a follower's own work were the [index](log-index.md) of its logs, at 3.2 µs a commit, and under the customer load its flushes, at 6.3.
Figures are from a busy machine, at 25,000 commits/s on pinned copies.

## A flush's sort

It compared three words and then whole keys, with a branch at each step. It now sorts by one word, and then each tie by the next. In one profile of each, of seconds 42 to 57 of the customer load,
gathering and sorting fell from 2.0 µs a commit to 1.4. A paced job also asks for its thread's CPU time, which is a system call, only once the ordinary clock allows that its slice is over. With both, a flush fell from 6.2 to 5.4.

To take the order from the index would save about 1 µs more, but a store that is only written has no index, so there would be two ways. It was not built.

## The index: no gain

| Tried | Result |
|---|---|
| End a node's search once its root turns a branch down ([early-exit.patch](../patches/early-exit.patch)) | 1 to 8% slower, in the replay of [log-index.patch](../patches/log-index.patch) |
| That, and nodes half the size | 5 to 37% slower |
| Index in a job of its own, while the record is synced ([index-job.patch](../patches/index-job.patch)) | The median fell by 0.2 to 0.4 ms on one core and 0.1 to 1.4 on two. CPU rose by up to 1 µs a commit on one, and by 2 to 3 on two |

Half of the samples lay in a node's search, so we took it for the cost. But it runs while the next keys' lines are being fetched, and a shorter search only waits longer.

The job is a real trade. It lost because CPU limits the rates that we are short of, and the noise of these runs was as large as its gain.

## One index of recent keys that outlives flushes: not built

It was estimated to save 7 to 10 µs a commit, with replies encoded from the source. In the profile of a follower under the customer load, all the probes of tables by gets took 0.9 µs, and gets' searches of the order
0.7. It could save no more than those two, and would add a miss to every write, and a second place that deletes and rollbacks must keep right.
