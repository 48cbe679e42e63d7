# The baseline

Commit `af65eb8` is the first on which `shardroot demo` and `shardroot bench` both run
through the server. It has one copy per partition and the plain protocol: every dirty shard is synced
before the record is written. Later versions are timed against it, with the same flags.

    shardroot cluster up --dir d --replicas 1 --carry-limit 0 --fsync-delay 1ms
    shardroot bench --addr ADDR --warmup 1 --duration 5 --rate 25000

Standard load on an otherwise idle 32-core AMD EPYC VM with ext4, generator and node on that one machine.
Each row is three runs on new stores. No answer was wrong and no commit was refused.

| Load | Commits/s | p50 ms | p99 ms | p99.9 ms | Node CPU µs a commit | Disk bytes a commit | Node MiB |
|---|---|---|---|---|---|---|---|
| `--rate 1000` | 1,002–1,020 | 7.0–7.7 | 11.1–12.5 | 23–30 | 524–664 | 16,400–16,800 | 96–100 |
| `--rate 25000` | 16,900–19,800 | 1,150–2,410 | 1,380–2,590 | 1,410–2,610 | 402–482 | 4,540–4,970 | 494–534 |
| `--peak` (8,192 in flight) | 9,900–11,600 | 537–565 | 782–1,106 | 782–1,139 | 594–661 | 6,310–6,570 | 474–515 |

It misses the 10 ms target even at 1,000 commits a second, and cannot hold 25,000. A commit of about 430
bytes costs 16 KB of disk writes at the low rate: a page for each of its 3.5 shards, and a share of a record.

The closed-loop "peak" is lower than what the overloaded open loop got through. That is not a fault of the
generator. With this protocol a batch costs one sync per distinct shard, so the cost of a commit falls as the
queue grows, and the open loop let the queue grow to tens of thousands.

These runs are too short for compaction to matter. They would only get worse.
