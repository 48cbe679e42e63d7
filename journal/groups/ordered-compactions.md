# A compaction is an entry of the log

**Problem.** A requested compaction was a call to whichever copies were up. Each other way to get a copy then needed a patch of its own: an error for a node that was down (944), a task that called each replica about a dropped range, and a file that sent empty nodes for an image (1237). [Bug 1259](../bugs/1259-old-disk-replays-an-erased-value.md) was the next: a node on an old disk.

## The design

The leader logs an order that names a range of shards. `Catalog::apply` marks each written one as owing, so the fact reaches every copy by the way that the deletion did.

| Question | Choice | Why |
|---|---|---|
| What kind of entry? | A batch with no commits, whose `op_shards` has the range | The plan had a note, but five places take the last note for the membership. `Summary` could not gain a field, since 0.5.0 reads batches. A commit would change the root |
| Where is the debt kept? | In each shard's state, as the order's index and a flag | A list in the manifest's overview would be written at every checkpoint, and grow with the shards |
| Why the index, once it is paid? | An image's source has paid, but its receiver may keep its own tables or log | The plan said "through images", and a flag alone would not have got through. The receiver owes again unless it has paid that same order on the same history |
| Who does the work? | The caller's call to each copy, or after 2 s the store itself | The caller wants sizes and errors. Both claim their shards, so no merge runs twice |
| How does the store wait, when a job may not? | One `async` procedure, which a caller blocks on and a timer polls | The simulation then runs the real steps |
| What if a shard keeps failing? | Instalments of 256 shards, halved after each failure | It ends up alone, and a restart repeats at most one instalment |
| How long do entries stay in memory? | Those before the last order go when history has passed them | The plan trimmed all by `--history`. With a short history, a follower that lags for a moment would then need an image |

## Departures from the plan

- **The old file does not become an order.** It names no shards, so the upgrade would rewrite every partition that was ever compacted, on all copies at once. It keeps its old effect, in the `level4` module.
- **An empty node still fetches** once there has been an order. A replay would be safe in the end, but would first write the values again.

## An erased sender's name

For bug 1032 the plan put every outbox under the pair's hash, with the sender's name in one more key, and merged old and new outboxes by id. That adds a write to each commit with letters, and changes the layout while commits are in flight: one that is placed at level 4 can be ordered after one at level 5, so neither outbox is a prefix of the other.

Instead only an erasure rewrites keys, and only of letters that have arrived. So the disowned ones are always the older, and nothing changes for a group that is never erased.

The two outboxes share their marks. If the receiver goes back and the name is used again, a new letter would move the mark past the disowned ones. So a named round first delivers any of those, and reads both outboxes at one root, since a step of the erasure may lie between two reads.

## What is left

A backup's history has only batches with commits. A store that is restored by replaying history past an erasure thus has the deleted values in its files, and owes nothing. One that is restored from a later backup does not have them, or owes the compaction. That was then fixed as [bug 1374](../bugs/1374-restore-between-two-backups-keeps-an-erased-value.md).

`Store::owes_compaction` and each shard's `Compaction` say what a copy has yet to do, but no command prints that yet.
