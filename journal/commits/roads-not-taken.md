# Three gains that would bend a rule

Studies of 797f5fd2 prototyped each of these, and each gains. None is built. The prototypes had no crash test.

## Lazy shard logs

**The rule:** a commit writes its dirty shards before its record.

The record carries a copy of each small part, so a shard's log could be written later from memory, 32 KiB at a time or at the checkpoint. The helper process and the padding could then go.
It is the switch `LAZY_LOGS` in [cpu-study.patch](../patches/cpu-study.patch).

| µs a commit saved on a follower, at 25,000/s | Longest wait after a crash of a 2 TB store |
|---|---|
| 3.4, 1.8, 3.2, 3.4, of about 40 | 3.7 s against 3.1, in one run each |

A log's write error would then come after its commit was saved, and restarts and observers would read more from records. Above all, it is another design than the one that the customer asked for, in which the shards' logs hold the data and the record joins them.

## Logs made ahead

**The rule:** a shard that was never written has no file.

A new store makes half of its 4,096 logs in its first tenth of a second. The switch `X_AHEAD` in [tail-study.patch](../patches/tail-study.patch) makes them all at its creation, with three segments of zeros.

| The first five seconds' p99 on one core, ms | Without | With |
|---|---|---|
| Logs and segments | 56, 124, 50, 60 | 22, 14, 11, 14 |
| Only the logs | 72, 35 | 21, 18 |

Each store would take 64 MiB and 4,096 files however little it held. Observers must agree with the node about a shard that was never written, and today the lack of a file says that.

## A late sync of the mark

**The rule:** a lone node syncs its mark before it replies.

The mark shows that a commit log has lost its end. The switch `X_MARK` in the same patch writes it before the reply, and syncs it within 10 ms after.

| A lone node, ms | Without | With |
|---|---|---|
| Median | 5.5, 5.6, 5.9 | 3.0, 3.0, 3.3 |
| p99 | 9.2, 8.3, 9.8 | 5.4, 5.1, 6.0 |

The steady p99.9 was worse in two of the three runs, which was not traced. After a power cut, a disk that had also lost a synced record of the last 10 ms would go unnoticed, and the node would report an earlier root than it had returned.
To sync mark and record together is no way out: an ordinary crash could then leave a mark past the log's end, and a sound store would be refused.
