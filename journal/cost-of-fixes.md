# What the fixes cost in speed

Three copies on one machine with 32 AMD EPYC cores, with 1 ms added to every fsync. The two builds ran alternately.

    shardroot cluster up --dir cluster --fsync-delay 1ms
    shardroot bench --addr ADDRS --reads 1 --warmup 3s --duration 20s
    shardroot bench --addr ADDRS --peak --warmup 2s --duration 10s

| Build | p50 at 25,000 commits/s, ms | p99 | Reads' p99 | Peak commits/s | CPU seconds of the whole run |
|---|---|---|---|---|---|
| 0.2.0 (`5e87bd0`) | 5.5, 5.7, 4.9 | 8.7, 8.9, 7.2 | 4.7, 5.0, 3.9 | 173,000, 144,000, 242,000 | 362, 299, 370 |
| `7c71a55` | 5.6, 5.1, 5.4 | 8.8, 7.7, 8.0 | 4.7, 4.2, 4.4 | 238,000, 235,000, 261,000 | 398, 353, 397 |

No run had an error or a wrong answer. The latencies' medians lie within the old build's range. The old build's peak varied too much to show a gain, and
the CPU includes the peak's commits, of which the new build made more. Small machines were not measured, nor was any fix by itself. Each bug's entry has
its cost in availability and protocol.
