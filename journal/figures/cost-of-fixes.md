# What the fixes cost in speed

Three copies on one machine with 32 AMD EPYC cores, with 1 ms added to every fsync. The two builds ran alternately.

    shardroot cluster up --dir cluster --fsync-delay 1ms
    shardroot bench --addr ADDRS --reads 1 --warmup 3s --duration 20s
    shardroot bench --addr ADDRS --peak --warmup 2s --duration 10s

| Build | p50 at 25,000 commits/s, ms | p99 | Reads' p99 | Peak commits/s | CPU seconds of the whole run |
|---|---|---|---|---|---|
| 0.2.0 (`5e87bd0`) | 5.5, 5.7, 4.9 | 8.7, 8.9, 7.2 | 4.7, 5.0, 3.9 | 173,000, 144,000, 242,000 | 362, 299, 370 |
| `7c71a55` | 5.6, 5.1, 5.4 | 8.8, 7.7, 8.0 | 4.7, 4.2, 4.4 | 238,000, 235,000, 261,000 | 398, 353, 397 |
| 0.2.0 again, beside the next | 5.4, 5.4, 5.8 | 8.3, 8.3, 8.6 | 4.6, 4.5, 4.9 | 198,000, 220,000, 226,000 | 385, 381, 393 |
| `1086afe` | 5.6, 5.9, 5.9 | 8.2, 9.2, 9.2 | 4.6, 5.1, 4.9 | 221,000, 231,000, 170,000 | 387, 393, 343 |
| 0.2.0 again, beside the next | 4.9, 5.3, 5.2 | 7.2, 7.8, 8.0 | 3.9, 4.3, 4.6 | 225,000, 224,000, 251,000 | 380, 379, 375 |
| `39b09ee` | 5.2, 7.0, 5.4 | 7.7, 13.8, 8.1 | 4.2, 6.3, 4.5 | 257,000, 162,000, 251,000 | 399, 350, 387 |
| 0.2.0 again, beside the next | 5.1, 5.1, 5.4 | 8.1, 7.5, 8.0 | 4.3, 4.2, 4.5 | 196,000, 255,000, 241,000 | 365, 389, 379 |
| `f67d695`, the last code | 6.0, 5.8, 5.9 | 9.0, 8.8, 9.5 | 5.0, 4.9, 5.0 | 260,000, 233,000, 252,000 | 417, 387, 407 |
| `39b09ee` again, beside the next | 5.6, 5.7, 5.5 | 9.1, 8.5, 8.3 | 4.7, 4.7, 4.6 | 182,000, 235,000, 245,000 | 373, 397, 397 |
| `f67d695` again | 5.7, 5.6, 5.7 | 9.0, 8.8, 8.6 | 4.8, 4.6, 4.6 | 247,000, 239,000, 241,000 | 406, 396, 394 |

No run had an error or a wrong answer. At `7c71a55` the latencies' medians lay within the old build's range. At `1086afe` they are 8 to 10% above the old
build's, and the ranges overlap, so three runs suggest a cost and do not prove one. At `39b09ee` they are 4% above it. Its worst run waited 91 s for the host's CPUs, where the
others waited 2 to 6 s. At `f67d695` they are 13 to 16% above it, and the ranges do not overlap: that is up to 1 ms, and it was not traced to any one fix.
Beside `39b09ee` its medians lie within that build's range, so the cost seems to be older. The peaks vary too much to compare, and the CPU includes their commits.
Small machines were not measured, and only one fix by itself: that of 365, whose entry has the figures. Each bug's entry has its cost in availability and protocol.
