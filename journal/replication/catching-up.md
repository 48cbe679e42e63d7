# Catching up

## The problem

The rig's runs on 9 and 30 machines failed: planned faults were skipped, because a partition was not healthy in time. A
machine that returned empty took 33 s with under 2 GB. Until then its partition had two copies.

## Where the time went

One partition on three 4-core machines, at 25,000 commits/s, with a disk emptied every 16 s. We expected the 4,096
syncs of small files, or the restart. Waiting for writes took under 1% of a fetch, and a restart takes 0.1 to 0.7 s.

| Cause | How we knew |
|---|---|
| The fixed rates: 128 MiB/s, and 32 for a replay | On quiet machines 1.6 GB took 12.1 s, and the replay after it 5 s, with a p99 of 8 ms throughout |
| One connection | With no limit, some fetches still ran at 67 MB/s. Plain TCP between those machines gave 68 MB/s, and 140 over four connections. Other pairs gave 320 and 600 |
| The source gathered unsynced logs from the commit log, one read for each part | On a quick pair of machines, 240 MB took as long as 640 MB |

The second alone would explain the 33 s. We first blamed the source's paced reads for it, and turned them off for nothing.

## What was tried

Single runs, on three sets of machines whose links differ. Times are from the node's start to a healthy partition.

| | 0.65 GB | About 1.4 GB | p99 of single seconds, ms |
|---|---|---|---|
| As it was, on a quick link | 7 s | 17 s | 6–21 |
| No limit at all. An empty node then chose to replay | 11 s | 24 s | 8–19, and 63 |
| One connection and no limit, on a slow link | 12–16 s | 25 s | 8–19, and 70 |
| Eight connections that each take 8 MiB at once, paced where they are read | 5–8 s | 13–14 s | Often 30–200 |
| Eight connections with one request of 512 KiB each, paced where they are sent, and two readers | 6–7 s | 11–14 s | 8–20, and a few up to 70 |

The fourth is no quicker than the fifth. Its bursts filled the leader's cores before any pace could act.

The benchmark's rebuild of 3.0 to 3.5 GiB, alternating on three 8-core machines, nine times each, went from 35–39 s to
9–11 s. Its p99 went from 5.8–8.8 ms to 6.7–17.8, where 20 is allowed.

A higher fixed rate would suit these machines and hurt a busier one. So the leader sets the rate from how long its
batches wait, and the old rate is the least. A fixed limit on that wait would hold a partition with distant or noisy
machines at the least for ever, so the limit rises with the wait that is usual while nobody catches up.

One rule was built and dropped: full speed whenever too few voters keep up, since the commits then wait for the node
that is behind. A fetch that slows the other follower would meet that condition too, and speed up.

## Healthy too soon

One of these runs stopped for 19 s. The rig had asked for the partition's health, and killed a node at once. The leader
had just begun to promote the third, and called it a voter. In that joint step both old voters are still needed. It lasts
a few milliseconds, but a script that polls for health aims at just that moment. `drain` already waited for the end
of a change, and now `cluster status` does.

## Back on 30 machines

| Run, on loop devices | Skipped | Why |
|---|---|---|
| First | 2 of 16 | Our script struck 35 s late with every fault from outside. The zone then took the source of a rebuild, and a second node of three partitions |
| Second | 1 of 16 | A rebuild of 1.4 GB took 15.5 s, and ended just as the next fault gave up. One of those seconds was the node waiting for a dead one, which it had picked to ask for news |
| Third, with no such wait | 0 | That rebuild took 7.4 s. Most of the difference is that another node led, on a quicker link |

A run on plain disks then skipped two. The same rebuild had the slow link and took 15.9 s. And the rig took 15 s to copy a
directory that held its whole history, which is more than it allows for an old disk. Neither the rig nor the plan was changed.

## Left as it is

- In the nine rebuilds above, p99 was as high as 17.8 ms, of a limit of 20. Three later ones had 5.5 to 9.5.
- A source that has just lost power is slow. In the first run it had not served 1.3 GB after 29 s, when its pin ran out of
  room and the other peer took over. Its logs must then be gathered from a cold commit log, which we take to be the cause.
- A follower replays only three to five times as fast as the load, whatever the pace. It writes each small batch as
  the leader did. Joining the appends of several batches should help, and was [built later](../bugs/780-a-follower-never-gains-where-appends-are-slow.md).
- On a disk of 8 GiB, history lasts about 10 s. A longer fetch is followed by a second, of what has changed, which takes
  about as long as the replay would.
- A log that has grown has a new name, so an interrupted fetch keeps only its tables. In a young store that is little.
- A store reviewed the shards that it was opened with after 30 s, even if it was idle by then. In one run on 9 machines a node
  finished its rebuild after the load had ended. Thirty seconds later it wrote 137 MB, during the last check that a resting
  node writes nothing. That run failed, though no fault was skipped. A store that has taken a commit now reviews them as soon as it is idle.
  One run on 9 machines since has passed, but its rebuilds all ended under load, so only the simulated test covers this case.

## Beside the customer load

On four slow cores a rebuild beside the customer load took the two other copies down to 12,000 to 24,000 commits a second. Most of that went with
[cheaper reads](../reads/reads-beside-commits.md). What was left is below. Each figure is a single run at 25,000 commits/s with five follower reads each, and
gives the commit p99 of single seconds, in ms, while an emptied node fetches 330 to 470 MB. *Pinned* is two cores a copy on tmpfs, where a quiet
second has 6 to 9. *Machines* have four cores and are 2 ms apart, where it has 14 to 25. Other changes to reads came between the first rows and the last.

| Each row adds to the last one chosen | Pinned | The leader's CPU, % | Machines | Fetch on them, s |
|---|---|---|---|---|
| As it was | 30–107 | 169–184 | 41–94 | 4.9 |
| The source's threads at a low priority (chosen) | 22–26 | 188–194 | 36–47, and one of 133 | 5.2 |
| The gear may fall to a sixteenth | | | 27–33, and two of about 100 | 5.9 |
| A follower is the source | | | 25–33 | 7.4 |
| The lost follower's reads are split between the other two | 20–41 | 165–185 | | |
| They all go to the other follower (chosen) | 17–23 | 138–180 | | |
| The source neither checks nor hashes its logs (chosen) | 10–19, and one of 30 | 115–132 | 20–26 | 3.2 |
| The gear may fall to an eighth | | | 19–39 | 3.9 |
| Requests of 128 KiB, not 512 | 9–13 | 125–134 | 14–30 | 6.2 |

The first runs at a low priority had nice 19, and the product has 10. `rebuild-pace.patch` has the switches for the gear, the source and the requests, and applies to `81c6236`.

- **The leader took half of all reads.** The client's stream for the lost follower settled for the first node that served, which is the leader,
  and then counted as a quick follower. On machines the leader used three of its four cores while the other follower's load did not change.
- **The source spent 4 ns on each byte,** two fifths of it hashing logs that the fetching node hashes again. It did so only to know that it
  could trust their files. It now trusts them until the fetching node says otherwise, which costs a second round after a power loss.
  It no longer holds a whole log in memory, and no longer finds damage in one: as with tables, that is left to the scrub.
- **A lower gear or smaller requests** were no longer worth their time once the source was cheap. A follower as the source was not tried
  again, since it now has all the reads.
  `SCHED_IDLE` was not tried, since a rebuild must end on a node that has no idle core.

**What is left.** Four more runs on machines, at `4dbedb5`, kept the rate and fetched in 3.6 to 4.4 s, but their worst seconds had 59, 79, 66 and 23. In the first three
the remaining follower's machine was slower than before, and used three of its four cores. Commits then wait for it as they did for the leader. Giving the
leader half of the lost follower's shards might help there, and was not timed there. Pinned, in turns of 3 s, it took about 30% more of a core from the
leader and gave the follower back under 10, with no gain in waits. At 38,000 commits/s two cores fall behind on reads even with no fault, and
with a rebuild three runs had seconds of waits and refusals.

### A follower that was paused

On machines, the second in which a follower resumed had a commit p99 of 29 to 98 ms in each of six runs. An idle leader looked at its
followers once a heartbeat, so it saved up 100 ms of its rate, and sent 3 MiB or more at once on the network that commits share. With 10 ms
saved up, two runs had 17 and 23. The four on a slower follower had 20 to 49, about as much as during the pause. The leader now sets a timer while it owes history.

### Reads while a copy is away

Pinned, with one follower behind a proxy, each fault lasted 3 s. The figures are the read p99 of the worst second from the fault until the copy
had caught up.

| Fault | ms, run by run |
|---|---|
| Paused | 19, 22 |
| Cut off from everyone | 18, 19 |
| Cut off from its peers, and not from clients | 20, 24 |
| Killed, and started again | 23, 22, 20 |

That is one hedge: 10 ms, twice the other copy's usual time, a tick of 3 ms, and its answer. Three more faults had 38, 39 and 86, each during one
of a new store's waves of flushes. Such a second had up to 40 with no fault. On machines, where a read takes about 12 ms and a quiet second has 17 to 25,
the first second of a pause or a kill had 44 to 63. Hedging once the other copy has answered a read that came 10 ms later gave 40 to 63 in two runs,
and one of them had about 40 in its quiet seconds, so the rule stays. `read-spread.patch` has that and the split, and applies to `4dbedb5`.

### A compaction of the source

`compact` [sends a fetch back to its start](healing.md#progress), and the pin keeps the old tables anyway. So a source refuses to compact all
its shards. The command already failed during a fetch, at the closed node, but only after it had set the others going.
A compaction that began before the fetch is not stopped.
