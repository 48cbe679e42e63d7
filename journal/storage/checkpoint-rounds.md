# A checkpoint's syncs in rounds

## The problem

Under load a checkpoint synced its 4,096 logs two at a time, over 10 s. Nearly every log has grown, so on ext4 with a journal each pair committed the journal
and flushed the device, and records queued behind both. On a real disk the median wait rose from 6 to 10.5 ms for as long as a checkpoint ran.

## Options

Three pinned copies of one core, the standard load at 25,000/s for 26 s, which has one checkpoint. Each copy had ext4 with a journal on a loop device, with direct I/O
to a shared disk. Waits are those of the median second, in ms, in two alternating runs.

| | Journal commits | Device writes | Median before | During | p99 before | During |
|---|---|---|---|---|---|---|
| Two syncs at a time | 1,191, 1,306 | 28,200, 29,600 | 6.7, 6.0 | 10.9, 10.0 | 15, 13 | 21, 20 |
| Send 64 logs, then sync them two at a time | 379, 345 | 34,200, 35,100 | | | 14, 15 | 22, 22 |
| Send 64, then sync them at once | 250, 300 | 33,000, 33,700 | 6.0, 6.0 | 6.8, 6.0 | 13, 12 | 18, 15 |
| **Send 16, then sync them at once** | 570, 493 | 31,000, 33,600 | 6.4, 5.6 | 6.8, 5.5 | 14, 12 | 17, 11 |

To send is `sync_file_range`, which allocates the blocks and commits nothing. The first guess was that the journal's commits were the harm, but the second row
has few and is no better. It was the flushes, and the kernel merges those that are asked for together.

The price is a tenth more writes, since a busy log is dirty again by its sync, and up to 0.5 µs a commit. Without a journal nothing has changed, and that was not timed.
With the loop devices in memory, on a quiet machine and with no helper process, a checkpoint used to raise the median by 1.9 to 4.6 ms, and now by 0.4 at most.
