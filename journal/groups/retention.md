# Retention, erasure and moved keys

## The problem

Expiry was the caller's job: a range delete for each conversation, again and again, over millions of them. One range for a whole
shard takes the members and counters with it. A deleted value stayed in every copy's history with no way to force it out.
And a conversation that was copied to another partition started its life again.

## How an expiry travels

The first three were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Each copy drops old keys as it merges | Copies merge at different times, so their reads differ, and no root or feed says what went |
| The leader deletes each key | It reads all that expires, and doubles the operations |
| The leader deletes a range for each conversation | Released clients would understand it. But each pass must visit every conversation, and leaves a range delete for each |
| **One operation for each shard raises a floor for the pattern** | Chosen. A pass costs at most 4,096 operations, whatever the shards hold |

A floor is a pattern and a `seq`, kept beside the shard's tables. It is never above its own commit, so no later write lies under it,
and a merge can drop a key under it without a tombstone. A merge of all runs forgets the floors that it began with. That raises `settled`,
or a fetch could lay a peer's new runs over old tables that still need the floor.

Rules are operations too, logged in shard 0, so that copies, fetches and backups carry them with no code of their own.
The removal of a rule must be final once it is saved. So a commit that changes a rule holds retention back from when it is admitted,
and retention's commits carry the fence.

Released clients stop at an operation that they do not know. So the feed puts the new kinds in a field of their own. `watch` of 0.1.0,
run against a node with a rule, printed those commits with no operations and went on. A released mirror or auditor therefore misses them,
which the changelog says. A plain prefix expires by a range delete, which they do see.

## What promise 3 costs

An expiry has no caller, so it returns no root, and observers must still be able to read the root before it. In a store that nobody
commits to, the keys are gone for readers and their space stays until the next commit. Refused puts return no root, so at first
a full disk stayed full for ever, with all its keys expired. Letting retention release its own roots would mend that, and would show auditors roots
that no caller ever had. So would a root in the refusal, which every client would have to learn to read. Instead a full disk takes the one put
that follows an expiry. It comes out of the floor, and stops where all puts do, at an eighth of it, in case expiries free less than those puts add.

I first missed that this can also hang `compact`: an expiry that lands in a shard's log keeps it from being flushed. So a compaction holds
retention back, and the command keeps making empty commits, since a follower cannot hold back its leader.

## Erasure

`compact` left the value in history, and history has more places than its segments. A reused segment keeps its old records behind the new ones.
So a purge stops reuse, blanks the spares, moves the log on to one, and ends all history before it. Rewriting only the records with the
value would keep the feed, but their roots could no longer be checked. The tests search every byte of every copy's directory.

History with a duration had a hole of its own: only commits ended a segment, so under light traffic the last one never expired. With a stated
duration, a segment now ends when its first record is a quarter of that old.

## The ages of moved keys

A key's age is its version's. A loaded key is older than versions that must stay, so no floor can express it.

| Option | Why not |
|---|---|
| Put it with an old version | Newer runs must hold later versions, and a new partition has no version that is old enough |
| Keep an age in each record | It changes every table for a rare case, and a floor could then uncover an older version |
| A shorter rule for the conversation | It would take the later messages too |
| **List the loading commits with their ages, and delete their keys one by one** | Chosen. It costs about what the load did |

The list is in the manifest, so it has a limit, past which the earliest loads only expire later. Each pass reads a loaded range again if
more of it has come of age, which is up to 64 times. That suits conversations and users, and would be slow for a whole 2 TB store.

A whole dump has no ages unless asked, since scripts compare the dumps of two copies. `apply --stop-on-error` sends one request at a time:
to overlap them, the store would have to end a stream at a conflict, through failovers too.

## Measured

Release builds, one run each, on ten cores of a machine whose disk was busy with other work. Three copies of 4,096 shards,
with `--memory 256MiB`. Each conversation has a message of 200 bytes and a member.

| Conversations | 1,000 | 1,000,000 |
|---|---|---|
| From `retention set` until the last shard's messages are gone | 0.5 s, 4 commits | 3.2 s, 31 commits |
| `compact --purge` of one shard | 0.16 s | 5.2 s |
| `compact --purge` of all | 0.9 s | 6.2 s |
| Tables and logs of a copy, before the expiry and after it with a purge | | 250 MiB, 13 MiB |

Between two lone nodes, `dump | load` moved a conversation of 1,000 messages in 0.19 s and one of 500,000 in 3.3 s. The second's ages
were spread over 40 days. A rule of 30 days deleted 120,740 of them within 10 s. Exact ages would have made that 125,000, and the rest come due later.

A lone node on four cores took 25,000 commits a second for 15 s, twice with no rule and twice with `*` after 5 s. The bench's own
check fails under that rule, which deletes keys that it reads back. The tails are those of a shared disk.

| | No rule | With it |
|---|---|---|
| The node's CPU | 17.6 s, 17.3 s | 17.9 s, 18.0 s |
| Commit p50 | 1.5 ms, 1.6 ms | 1.6 ms, 1.6 ms |
| Commit p99 | 8.6 ms, 430 ms | 11.7 ms, 12.9 ms |

Nothing was run at 2 TB. That a pass stays cheap there follows from its bounds: 4,096 operations, and under load 1,024 live keys read for each shard.
