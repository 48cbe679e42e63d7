# From one copy to three, and from 0.1.0 to 0.2.0

## The problem

A lone node got two more copies only by stopping, and seeding a new partition in a new epoch. It was down until both copies were
whole: 82 s in a small trial, and hours at 2 TB by the fetch rates.

## Options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| Found three voters on the store | Nothing is saved until one of them has fetched everything |
| Run every lone node as a replica of one | Every lone commit would pay for Raft, and lone stores would no longer open without it |
| Close the store, and open it as a sole voter | A close syncs every dirty shard while nothing is saved. A crash between the new seat and the first entry also leaves a node that must found itself again, which a lost store would imitate |
| **Convert the open store** | Chosen |

One ordinary checkpoint records that the store is a replica, together with its first membership. So a crash leaves a lone store
or a sole voter, and nothing between. Commits stop only while the batches in flight end and the node elects itself.

That first membership already names the learners. A client of 0.1.0 never asks a lone node for its members again, but it does look
for the leader when the fence changes, and so it learns all three at that moment. After an abandoned growth there is no such moment:
a running client learns the second pair only when it next looks for a leader.

The learners are promoted only once both have caught up. With two voters, either one's failure stops commits, which is worse than
being alone, and one slow copy could make that last for hours.

## What the checks found

- **The model**, at two campaigns, two restarts and two changes: the first node loses its disk, is fed the log from its start, comes to
  the entry in which it votes alone, and elects itself. The quick bounds and thousands of storms had missed it. The sole survivor of a
  forced recovery has such an entry too. A sole voter now bids only if it has promised no term later than its log's. Its own promise therefore has to
  wait for its term's first entry, or a power cut would bar it for good. A story fails without either half.
  With the rule, two campaigns, two restarts and one change pass (4,481,616 states). So do two changes (62,742,732 states).
- **The storms:** enrolment made an empty commit of its own, to bring out a root that a crash had hidden. Observers then showed a
  root that nobody had been given. The command now makes that commit, as a client.
- One hazard has no cure. A copy of the first node's disk from before a second voter needs nobody's word. The model shows the
  loss, and the manual says so.

## Backups

The independent check lost the first node's disk right after a growth, and scheduled backups stopped for good, at seq 1,254 of 3,991.
A node in no cluster owns its place as a directory. The partition became the owner only with that directory's next backup, and
until then the other copies looked like strangers. A partition that a stopped lone store seeds had the same gap.

Only the last option was built.

| Option | Why not |
|---|---|
| Admit any partition that continues the last backup | A copy of the directory that is grown for a test would take its original's place |
| Back up as a step of the growth | The node does not know the places that are filled by hand, and a growth would wait for a bucket |
| Record the directory in the manifest | A copy that is fed the log from its start gets no manifest |
| **Record it in the seat** | Chosen |

The founder hashes its directory's inode and time of birth with its epoch. Peers take that origin with their seats, before they hold any data,
and put it in their labels. A place whose last backup is of a directory in no partition admits the partition of that origin, and
checks its history as it does anyone's. A grown copy has another origin. With the epoch in the hash, a store that is later restored into the
founder's directory keeps a place that it has taken over. The price: a store that is restored into its old directory, and is grown and
loses that disk before any backup in its new epoch, needs the one `--take-over` that any restored lone store does.

## Drains

A drained node looks healthy until it stops, so two operators both passed the check. A reservation in the leader's memory would be
lost by the very handover that a drain causes, so it is in the membership. It has a token, since two copies of one script drain the
same node first.

## Figures

One run each, with 1 ms added to each fsync and the released 0.1.0 as the client. All nodes shared one disk and 22 cores with
other heavy work, at a load average over 50, so the waits are upper bounds. No request failed, and no answer was wrong.

| | Load | Result |
|---|---|---|
| Growth, with an image of 143 MB | 25,000 commits/s | All three voted after 11.7 s. The node did not lead for about 25 ms. The longest wait was 208 ms, against 179 ms before the command |
| Upgrade of two partitions in turn, each killed and started whole | 10,000 commits/s on each | The longest waits were 1.5 and 2.2 s, backlog included |

```sh
cargo bench -p shardroot --bench cluster -- growth --client OLD_BINARY
cargo bench -p shardroot --bench cluster -- upgrade OLD_BINARY --rate 10000
```

Neither was run on a large store.

The upgrade from 0.3.0 was rehearsed in the same way, with small stores at 25,000 commits/s on one 32-core machine. The longest wait was 0.9 to 2.1 s in six upgrades, and no request failed.
