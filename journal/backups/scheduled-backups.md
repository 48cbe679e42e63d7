# Backups on a schedule, and the restore of a cluster

A fleet of 300 partitions needed 300 timers, each tied to one machine, and a restore was 300 commands and an `init`.

## Which copy backs up

Replicas compact independently, so the first backup from another one copies most tables again: up to 2 TB. That decided it. Only the
last option was built, and the others were rejected by argument.

| Option | Why not |
|---|---|
| The leader | Each election, and so each rolling restart, costs a full copy. A deposed leader's backup races the new one's |
| The live member with the lowest id | Two sides of a broken link disagree, and it moves twice for each outage |
| A lease that is committed to the partition | An idle partition would write to its disks, and change the root that it has just backed up |
| **A lease in the place** | Chosen. The place already refuses to overwrite, which is all that a lease needs |

Records are still published by number, so the lease guards effort and not correctness. A waiting node times the lapse on its own
monotonic clock. A holder that finds its lease gone halts its backup at the next write.

The first sketch renewed the lease only during a backup, so that an idle partition wrote nothing anywhere. But `restore --at` must refuse a time after
the last record, and so one idle partition would have refused a cluster's restore to any recent time. The lease therefore notes until when the newest backup
was current, at the price of five small writes to the place in each period. The metric reads the same note, so it survives restarts. The map rides along.

The alert takes the highest age among a partition's nodes. With the lowest, a restarted node that cannot reach the place would hide the rest.

## The restored cluster's identity

With a new identity, its places would refuse it until 300 `--take-over`s. With the old one, a drill would take over production's places. So the
name decides: the old name keeps the identity in a new generation, and is refused while an old node answers; another name is a copy. A drill under the
old name, in a network that reaches the bucket and none of the old nodes, is not caught. Production's backups are then refused, and its alert fires.

## The outbox

Writing the manual showed a worse case than a lost event. A sender that goes further back than its receiver uses its `seq`s again, and the
receiver's mark then drops *new* events without a word. `lanternpost.py after-restore` drops the marks, and a test shows both sides.

## Figures

Three nodes on two pinned cores each, 4,096 shards, the standard load at 25,000 commits/s for 32 s, 1 ms added to each fsync, and a folder on the
nodes' own disk. Compilers were using that disk too, so the tails say only that a backup's cost is below that noise. One run each.

| | p50, ms | p99, ms | The nodes' CPU, s | Their peak memory, MiB |
|---|---|---|---|---|
| No schedule | 6.7 | 82 | 26.0, 17.7, 17.8 | 527, 470, 471 |
| Every 15 s | 5.6 | 65 | 30.0, 21.7, 25.6 | 530, 471, 568 |

That backup, of 392,000 commits and 346 MB with their history, took 15 s. One of an empty store took 35 ms.

| `cluster restore`, until every copy serves | Seconds |
|---|---|
| 3 nodes, 2,000 commits | 1.9 |
| 30 nodes, 2,000 commits in each partition | 2.2 |
| 3 nodes, 392,000 commits in 196 MB | 6.4 |

Nothing near 2 TB was measured, and S3 was only tested, on loopback.
