# Where the slowest hundredth of commits is

Three pinned copies missed a p99 of 10 ms at 25,000 commits a second, by up to 3 ms, and missed it widely at 60,000. A run of 60 s at the lower rate may have 15,000 *slow* commits, which wait over 10 ms.
We counted them, spell by spell, beside each stage's time, each thread's CPU and the disk's requests. **No change was kept, and no row holds in three runs of three.**

[slowest-hundredth.patch](../patches/slowest-hundredth.patch) has the timestamps, the switches and the scripts. Unless it says otherwise, a run is on a 32-core AMD EPYC machine that ran nothing else, with one disk,
ext4 without a journal, 1 ms added to each fsync, and thin LTO.

## Half of the first second is the last run's

Without a journal, ext4 steps over every lately deleted inode of a group each time that it makes a file. Our script gave its stores the same names in each run, which leads to the groups that the last run has just emptied.
[We knew of this](helper-process.md#a-new-stores-first-second), and the `cluster` benchmark has random names for it. We had not counted what it takes of a run's allowance.

| Slow commits in the first second | Names as in the last run | New names |
|---|---|---|
| Standard, one core | 12,900, 13,000 | 3,600 to 7,400 in seven runs |
| `customer`, two cores | 10,200 | 2,800 |

On another machine, a probe made files in 21 to 23 µs each where none had been deleted, and in 25 to 182 where some had. Its profile has `recently_deleted` near the top.

A store could keep clear of those inodes, by marking its directory as a top one and making `logs` under a random name first. That was not built. It would gain only on a file system that a store refuses by default,
so it would improve the benchmark and little else.

| One core, new names, five runs each in turn | Slow commits in the first second | That second's p99, ms |
|---|---|---|
| As it is | 3,600, 3,800, 7,400, 5,100, 4,000 | 33 to 70 |
| A log is mapped only at its eighth append | 5,200, 13,900, 7,500, 3,700, 4,200 | 36 to 68 |
| Frames of 64 KiB between nodes, which should halve a leader's writes to them | 4,600, 6,600, 7,200, 4,200, 3,800 | 35 to 83 |
| 256 MiB of heap touched beforehand | 2,600, 4,400, 5,100, 3,300, 4,400 | 28 to 49 |

Only the last may gain, and an idle node cannot spare that memory.

A run's p99.9 is its slowest 1,500 commits, so it is usually the peak of this one backlog. It had seemed to rise since `a93f1730`, from 57–70 ms to 73–106. But one build's peak ranges from 37 to 91.
In twelve pairs of 2 s on a busy machine, under new names, the median peak was 47 ms for `a93f1730` and 34 for `181bacc5`. So we found no regression.

## The later spells

| Load | What the slow commits waited for |
|---|---|
| Standard, one core | In one run, syncs of 6 to 8 ms on leader and follower alike, for 50 to 200 ms at a time while logs were flushed. In two others every stage was slower throughout, and the core filled whenever a checkpoint met flushes |
| `customer`, two cores | The same slow syncs. In another run, 10 s in which the host took the cores away |
| `customer`, 60,000/s, four cores | Cores, from second 28 on |

Those two runs on one core were each the first long one on a new virtual machine, so the first touch of its memory may be the cause. But the cost of a commit also wanders by a quarter between later runs.

**At 60,000/s the disk is not the main limit,** as [we had guessed](four-cores.md). A slow commit spent 2.5 ms in the follower's sync, where a quick one spent 1.7. It spent 5.1 on its way into the leader, 3.4 on its way to the follower,
and 3.4 on the way back. In the last 17 s a follower's reads took 147% of a core, its commit threads 74, flushes and merges 50, the network 33 and checkpoints 17. Reads that spilled over took 108% on the leader.
The runs on tmpfs that held were on another processor. There, a lone node's profile at 50,000/s has no function above 6%, so we saw no small cure.

## Switches that flip within a run

Runs differ by more than most changes gain. So each switch was on in a random half of a run's quarter seconds, in all processes at once, and we fitted the logarithms of each quarter's median and p99 to the switches and a smooth trend.
One run then gives each change's own gain. It cannot show a cost that comes later, such as work put off, and it weighs a usual quarter second as much as a bad one.

| Change in percent: median, p99 | One core, a slow run | One core | Two cores | Four, 55,000/s, overloaded |
|---|---|---|---|---|
| Standard error | 1.6, 3.4 | 0.8, 2.6 | 0.8, 2.5 | 5.4, 5.3 |
| A batch every 1.5 ms, not 2 | | −7, −4 | | |
| Half as long again between batches | +5, +2 | | +9, −1 | −4, −3 |
| An early batch at 128 commits, not 64 | +5, +6 | +1, −1 | −2, −3 | 0, +2 |
| Background slices of 0.1 ms, not 0.4 | −1, −3 | 0, −5 | −1, −1 | −4, −1 |
| Nice 10 for background work | −3, −2 | −3, −6 | 0, +1 | +4, +3 |
| One flush at a time while none is late, not four | −1, −3 | 0, −1 | 0, 0 | −8, −3 |
| [Rounds](../storage/checkpoint-rounds.md) without a journal too | 0, 0 | +1, −3 | 0, −1 | +3, −1 |
| Another core for 512 parts, not 128 | | | −1, −2 | +9, +8 |
| No yielding on one core, and yielding on two | 0, −5 | +1, −1 | −2, 0 | |
| Clients gather twice as many commits | +5, +7 | +3, −1 | +6, +10 | +2, −1 |
| The same for reads | | | −2, +2 | −11, −4 |

The second column also had the larger frames throughout. Niceness was left for the reason in [waits](waits.md): it could starve flushes.

## The two that we tried to keep

[shorter-waits.patch](../patches/shorter-waits.patch) has the batch every 1.5 ms and the shorter slices. These are runs of 60 s, in turn with the parent, after 30 GB of the machine's memory had been touched once.
For the first two columns, empty directories were made beforehand to keep each run off the last one's inodes. No request failed, and the generator was under 1 ms late.

| | Parent | With both | With both, on the last run's inodes |
|---|---|---|---|
| Standard, one core: median, ms | 4.8, 5.6, 5.1 | 4.3, 4.4, 6.4 | 4.4, 4.5, 4.9 |
| p99 | 8.6, 11.3, 9.3 | 7.5, 13.2, 37.4 | 13.9, 23.0, 14.8 |
| p99.9 | 33, 39, 62 | 43, 109, 79 | 65, 91, 50 |
| Reads' p99 | 3.0, 4.8, 3.0 | 3.1, 3.4, 20.5 | 4.4, 5.9, 8.1 |
| The leader's µs a commit, without its helper | 25, 30, 27 | 27, 28, 34 | 28, 29, 31 |
| `customer`, two cores: median | 4.2, 5.1, 4.6 | 4.1, 4.2, 5.3 | 4.4, 5.1, 4.6 |
| p99 | 7.6, 11.2, 11.1 | 7.2, 10.2, 13.9 | 14.0, 17.3, 17.2 |
| p99.9 | 26, 35, 33 | 15, 24, 42 | 62, 77, 60 |
| Reads' p99 | 7.2, 10.6, 13.6 | 5.7, 6.6, 16.4 | 7.7, 14.4, 14.7 |

They were dropped. More batches shorten a usual wait, but probably take the slack that a core needs in its bad seconds, and those decide a run's p99.

That build also failed a storm on an overloaded machine, with no loss or wrong answer. A replacement took seven minutes: the new node needed 30 to 85 s for each image of about 30 MB,
and by then the leader's 48 MiB of history had passed it, three times over. Neither change touches the pace of images. The same seed passed without them, but on a less busy machine and with other faults, so the cause is open.

## What is left

A cheaper commit is the only gain that would show in every spell. Fewer messages for reads from a client whose node is busy is the one lead for four cores, at twice its standard error.
None of this was timed on ext4 with a journal, or with a disk for each copy.
