# Which thread gets a core, and which core

## The problem

Near its limit a node's threads [wait for a core about as long as they run](production-rows.md). Two cures had been timed from outside, as root: background work at a low priority, and the threads that serve sockets on other cores than those that order and write.
Neither was safe as a default. A busy neighbour starves a low thread, which cannot raise itself again. And a thread that is confined to a full core cannot leave it.

## Decision

A serving node looks at its cores twice a second, and takes each measure only while it is safe.

| | Background work at nice 10 | Sockets on one core, commits on the other |
|---|---|---|
| The node | Uses a quarter of a core or more, and no quota is below its count of cores | The same |
| Other programs | Take under a quarter of its cores | The same |
| Its cores | Are idle for 5% of the time | Are two, and each has 5% to spare. After a full one it waits for 1 s, doubling up to 64 |
| The store | Has no backlog with a lag of 0.75, and nobody waits for a checkpoint | |

Flushes and checkpoints then start in a second pool, and go back to their own with the next job. A low thread has other threads started for it, since they would inherit its priority. `SHARDROOT_NO_PLACEMENT=1` turns both off, and a program that embeds the store gets neither.

**One wish is not met:** a low thread does take locks that commits need, for moments. On cores that have idle time, it runs as soon as the commit's thread sleeps. A neighbour that arrives finds it low for up to half a second, or to the end of its job.
So it is at nice 10, a ninth of a usual thread's weight, and not at 19 or [in the idle class](lulls.md).

## Each by itself

The switches and scripts are in [cores.patch](../patches/cores.patch). They changed every second within one run of the production setting, so each figure is the median of 9 to 12 seconds, and a p99 has about 1 ms of doubt. Waits are in ms.
Two clusters ran side by side. For the rows of two cores, and the first rows of four, that overloaded both and left the generator 2 ms late, and four cores refused reads. So these compare switches, and judge no row.

| Cores, commits/s | Switch | Median | p99 | Reads' p99 | Leader's µs | Verdict |
|---|---|---|---|---|---|---|
| 1, 25,000 | None | 5.0 | 7.9 | 3.5 | 29.6 | |
| | A pause after each huge page is cleared | 5.1 | 8.5 | 3.9 | 30.0 | No |
| | That, and low priority, as in the next four | 5.0 | 8.1 | 3.7 | 30.0 | Within the doubt. Four earlier runs gained 0.7 on average |
| | **A batch every 1.5 ms, in place of 2** | 4.4 | 6.9 | 3.2 | 29.8 | **Taken.** A follower pays 1.3 µs |
| | Twice as many messages from clients | 4.8 | 7.7 | 3.2 | 31.2 | No |
| | Background slices of 0.15 ms | 5.1 | 7.9 | 3.4 | 30.4 | No |
| | No yield after a batch is sent | 5.2 | 8.5 | 3.2 | 30.0 | No |
| 2, 40,000 | None | 9.3 | 17.5 | 50 | 40.0 | |
| | The pause and low priority, as in the next five | 8.8 | 16.2 | 46 | 40.3 | Within the doubt |
| | **Sockets on one core, commits and the helper on the other** | 6.5 | 11.4 | 17 | 39.5 | **Taken** |
| | The same, with syncs beside the sockets | 6.7 | 11.7 | 30 | 40.8 | |
| | … and reads beside the commits | 6.7 | 10.9 | 19 | 40.5 | As good, but it confines more |
| | Syncs beside the commits | 6.8 | 12.0 | 24 | 40.0 | |
| | Callers and reads on one, all else on the other | 7.5 | 13.5 | 23 | 39.3 | |
| 4, 75,000 | None | 9.6 | 18.9 | 821 | 39.1 | |
| | The pause and low priority, as in all below | 9.2 | 18.8 | 745 | 38.9 | |
| | Two cores for each side, as in the next part | 8.1 | 21.2 | 748 | 38.0 | No |
| | Five other divisions | 7.9 to 10.0 | 18.6 to 29.4 | 316 to 608 | 37.0 to 38.9 | No |
| 4, another run | Two cores for each side | 6.9 | 11.4 | 11.5 | 38.3 | |
| | A batch every 1.4 ms; every 1 ms with a bar of 32 | 6.6; 6.2 | 12.0; 12.3 | 13.7; 13.5 | 39.4; 40.2 | No |
| | No sharing of a batch among cores | 6.8 | 16.9 | 10.9 | 36.6 | Worse |
| | Twice as many messages from clients | 6.8 | 13.9 | 11.6 | 38.9 | No |
| | Reads at nice 10; a yield after a batch is sent | 6.9; 6.9 | 11.9; 11.6 | 11.7; 11.4 | 39.1; 38.2 | No |
| | **Half the budget for background work** | 6.6 | 10.6 | 10.4 | 36.7 | **Taken,** for [its bursts](production-rows.md#a-checkpoints-end). A second of it only puts work off |

Two whole runs of 52 s on four cores, without and with low priority and two cores a side, had median seconds of 11.4 and 10.9, but geometric means of 12.1 and 12.5. The leader's stages were shorter, and its wait for a follower longer. So four cores are not divided.

All of this is of kernels that pack threads onto few cores. Another may gain less from the division.
An earlier machine, whose host withheld 14 to 27% of its cores, collapsed in every run of `customer`. There too the division of two cores helped, from 62 ms to between 42 and 66.
