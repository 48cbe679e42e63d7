# Feeds that catch up together

**The problem.** [The fan](feeds.md) served only feeds that were at the head. One that was behind read history for itself, and after a failover all are: a quiet feed's cursor is up to 10 s old, since heartbeats take turns.
In a stress test of 0.5.0, with 5,000 commits/s, 100 feeds recovered in a second. 300 fell further behind, and 2,000 delivered nothing after 20 s. Other commits' p99 rose from 10 to 40 ms.

**The choice.** A feed that is behind waits in a hall, by its cursor. A *pass* is a fan that starts at the oldest cursor, takes up each feed that it comes to, and leaves them all to the live fan. One thread runs all passes.

| Option | Result |
|---|---|
| Admit a few feeds at a time | Not built. The work stays feeds times commits |
| One pass at a time, from the oldest cursor | Not built. A feed that is an hour behind would hold up a failover |
| Passes for each class of lag, with equal turns | In the model of `fan/hall.rs`, 9,820 of 10,000 feeds never caught up. Ten passes each read as fast as commits came |
| Half of the turns for the oldest, which takes up those it overtakes, and a third for the youngest | A crowd took 4.1 s, and 235 s beside one very old feed: its passes ended one by one, while the rest fell back |
| That third for the oldest of those within eight times the youngest's lag | **Chosen.** 2.4 to 4.0 s, and 5.8 to 8.4 beside the old feed. It reads the history under four times |

The model has 10,000 feeds that come within 2 s, 25,000 commits/s, and a thread that reads ten times as fast. They also all catch up if it reads only a quarter faster than commits come.

**Memory.** A fan used to dismiss a feed when the watchers' share was full, which would now send thousands to read for themselves. It waits for room instead, and that wait cuts off callers that have stopped reading, as before.
A feed still reads for itself when its tray overflows, until a read brings it under 32 KiB.

**Opening.** To find a cursor's record takes a walk along a segment, so a feed no longer does that. Its call returns once a pass has read past its cursor, which proves the same.

**A wrong guess.** The node was not the only cause. The client's 10,000 searches for the leader took longer than the passes: bug 1347.

**Measured,** with `cargo bench -p shardroot --bench cluster -- feeds FAULT --seconds 12`: 10,000 feeds, 1,000 messages/s and 25,000 other commits/s, in a thin-LTO build. Six nodes, the gateway and the load shared four cores of a
machine whose load was 40 to 65 on 32 cores, so these are not figures of a quiet one. Every run is listed. A star marks those in which commits were already slow before the fault.

| Fault | Seconds until the feeds were current |
|---|---|
| The leader is killed | 3.4, 3.9, 4.7*, 7.7, 8.7* |
| It is drained, from the start of that command, which hands over some seconds later | 6.5, 6.6, 8.8 |
| The gateway is away for 2 s, from when it left | 8.1, and twice over 14, once* |

So the target of 5 s held in three failovers of five. In the two best, other commits' p99 was 60 and 76 ms in the second of the election, and at most 19 after it.
A profile puts the thread of the passes at about 270,000 commits/s, by estimate, with a third of its time in cloning and freeing changes that no feed wants. The next step is to ask the index before the clone.

**On [a quiet machine](../figures/cost-after-0.5.0.md)** of 32 cores, with nothing pinned, `d432885d`'s release build ran the same benchmark three times with a killed leader. The target held each time, and no message was missing.

| Run | Seconds until the feeds were current | Longest lag, s | Other commits' p99 in the election's second, ms | In the worst second after it | In the load's first second |
|---|---|---|---|---|---|
| 1 | 4.4 | 3.5 | 142 | 38 | 148 |
| 2 | 3.6 | 3.0 | 111 | 35 | 8 |
| 3 | 4.3 | 3.3 | 142 | 49 | 21 |

The worst second after the election was the fourth in each run, about when the feeds became current. In all other seconds that p99 was 5 to 13 ms.
So idle cores did not beat the best crowded runs. A drain and a gateway's absence were not timed there.
