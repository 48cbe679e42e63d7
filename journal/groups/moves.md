# Moving keys between stores with their versions and receipts

## The problem

`dump` and `load` give a key a new version, which breaks conditions and `before_seq`, and they leave receipts behind. A move that callers do
not notice needs three things from the store: writes at an old version, a check that one store alone serves a range, and receipts that follow it.

## Options

These were reasoned through. No speed was measured.

| Question | Chosen | Not chosen |
|---|---|---|
| How a commit asks to skip `seq`s | It does not: its `seq` is above every version that it puts | A field of `Commit`, which a mover could forget |
| Who keeps a moved key from under an earlier range delete | The mover, by a fresh prefix. Nodes refuse `put_at` from the network | A check at ordering: a leader may have merged away a delete that a follower still has. Two `seq`s for each key in tables: a new table format |
| Deeds in memory, for commits | The order stage's cache of keys, which already survives rollbacks and elections | A second table |
| Deeds in memory, for reads | The handle remembers a root at which its tenure held, and reads again only if shard 0 has changed | A get for each read, which takes one tree's locks on all cores |
| Traces of a range's dropped clients | Pages of their own | A copy's number in every trace: 24 bytes for 16 |
| `since` in a scoped identity | Ignored | Handing over the source's horizon, which would make the target's own new clients *unknown* |

## What the audit found

Each of these has a test that fails without its fix.

- A commit that would have skipped marked a shard as having no key ahead, by its own high `seq`, and then met a conflict. The next `append`
  then went before an existing key.
- To give a receipt is to return its root. A receipt from another store named a `seq` that the target had not returned, or never had. Such a retry
  now waits until a later root is returned.
- A retry ordered right behind the take was judged before its client had arrived, and ran again.

One more came from reading: the target may drop a client between two passes. A later piece then says which receipt it follows, so that the
earlier numbers are *unknown* and not *refused*.

## Placing a request

| Question | Chosen | Not chosen |
|---|---|---|
| How an operation names its lane | By a number where its shard would be, with the names listed once | A `lane` in every message and `Op`: a second set of types for commits, reads and both bindings |
| How a store knows that it is pooled | The first 48 bits of its id | A key in shard 0: a plain store would have to read it, could forge it, and would depend on that shard's health |
| Who makes stored keys | The node | The client: every gRPC caller would need the layout, and could reach another group's keys |
| What a client believes | Only a partition's own list of ranges, whose `seq` it then sends as seen | A tenure from a hint: a new leader that had yet to see it would bounce one commit and save the next |
| Which identities travel | Those without `born` | A flag. `born` names one store's fence anyway. One that is handed to a caller names its partition and tenure |
| Room for the prefix | Keys of 3 KiB in a group | Longer stored keys: every table's limits would change |
| What a reconcile holds | A whole store, with the positions that it is about. A rival must decide those too | One hold for each range: a step could not require that none overlaps it |
| Ages | Sampled through `seq_older_than`, 1/128 apart | `Ages::export`, which cannot be joined to the list that a copy came with |

The client keeps order for each range, and for each of a caller's own names. With order only within a group, number 13 could be saved in what stays
of a split range before the last handover, and number 12 would then be superseded at the target.

## What was measured

Three copies on one core each, tmpfs, a 1 ms sync, follower reads, and a machine that was busy with builds. `customer` at 15,000 commits/s and five reads
for each, in alternating runs of 12, 12 and 6 s:

| | Plain | `--groups 1000` |
|---|---|---|
| Nodes' CPU for a commit and its reads, µs | 132.9, 129.8, 138.1 | 134.3, 137.1, 140.8 |
| The generator's and its client's, µs | 47.6, 46.8, 51.8 | 65.0, 68.2, 66.2 |
| Commit p99, ms | 9.2, 8.8, 11.3 | 10.0, 11.3, 10.4 |

The client misses 5% by far. Its profile is flat: allocations, and counts on shared names, since it clones each request in case that must go again.
It now encodes each once, and appends the tenure as a second `group` field. In single runs of 8 s on two cores, plain against groups was 34.8 and 51.9 µs before, and 35.6 and 44.6 after.
Two later pairs gave 34 and 42. So it still misses, by 24%. What is left is flat: the router's lock and lookups, more allocations, and the generator's own naming of groups and lanes.

Two such partitions, with `standard` at 50,000 commits/s in all:

| Move | Pause | Time |
|---|---|---|
| Eight of 0.1 to 39 MB | 7 to 18 ms from seal to take. The longest commit of the run took 84 ms | 0.3 to 9.3 s |
| 289 MB with a fifth of the writes, one page at a time | 5.5 ms | 35 s: 8 MB/s |
| 249 MB, the next page read meanwhile, and pages of 512 KiB | 5.0 ms | 26 s: 10 MB/s, and one second with a p99 of 0.5 s |

Those are single runs on nearly full cores, and miss 32 MB/s. Reading ahead was kept, with pages of 256 KiB again; that pair was not timed. A second of
the first run had a p99 of 72 ms against a usual 10, so other groups' tails do not hold either. Nothing above 300 MB was moved.

On nine processes, 76 moves under 14 kills and pauses gave no error or wrong answer. A restore of that whole cluster reconciled itself, and dumped the same.

## Faster moves

`python3 testing/pool move`: one group of 340-byte keys that takes 1,000 commits/s, between two partitions with 50,000 commits/s of other groups. Nodes were pinned,
on tmpfs with a 1 ms sync, and the machine was busy with builds. Each row is one run. The rate is over the whole command, with its check, so 28 MB/s is the most that a limit of 32 allows.

| Copies, cores each | GB | MB/s | Pause, ms | Others' p99 before and during, ms: the median second | The worst |
|---|---|---|---|---|---|
| 3, 2, before | 0.5 | 6.1 | 12 | 7.3, 9.5 | 28, 24 |
| 3, 2 | 0.5 | 25.5 | 7 | 8.5, 8.3 | 73, 10 |
| 3, 2, with a load average over 100 | 1.0 | 22.3 | 6 | 7.1, 12.7 | 41, 36 |
| The same | 1.8 | 21.9 | 8 | 7.6, 12.7 | 10, 549 |
| 1, 4 | 6.0 | 26.3 | 5 | 7.2, 7.5 | 11, 42 |

Two changes lie between the first two rows, and were not timed apart. The check used to fetch each page again and scan the target for it, which read 16 times
too much once a copy had fewer shards than its source. Now each end sums a stretch of keys over all of its shards. And the pace makes up for 100 ms of delay, where each page's rounding was lost.

On two cores the tail does not reliably hold. A move of such keys is 94,000 puts a second, as many as the load itself, and the target's profile is flat. Smaller pages with several commits in flight are untried.

With 256 MiB of history, all 35 feeds that resumed ten seconds late in the last three runs went on. The target's allowance is a counter in shard 0, since a number that
the node set would be missing just after a restart. No backup ran. A drop needs no compaction of its own, but is paced: 15 s after the move of 6 GB the source still had 3.2.

## What the storms and the tester found

`testing/groups-sim` has the model and the storms, and `testing/planted/groups.toml` 17 bugs that they catch.

- Two of those needed a scripted order: a take between two verdicts, and a verdict after a rival's hold.
- A third, a catalogue that takes no census, needed one once moves made other calls, since the seeds then no longer reached it.
- If the catalogue is recovered between two revivals, both leapt to the same `seq`. Nothing that is left knows of the first, so they cannot be made to rise. Leaps
  are now drawn, and there the storms require only that no `seq` is used twice.
- A disk with nothing free still took puts, in files that were made ahead. The storms now write until it refuses.
- In 200 storms with no restore, 22 ranges were revived: an old copy saw no owner while a later one waited to thaw. Only the latest copy now asks for that.
- A cancelled mover slept on at its slow rate, and held up the next move.
- A purge said nothing of the copy that a move had left (707). It now names any copy that does not serve.
- A lone source on an old disk served a group beside its new owner, for ever (709). Two deeds for one position now start a reconcile, which the model does not have.
- A pattern's leading `*` also stopped at the `/` that ends a stored prefix (708). Such a pattern is refused.

## What is left

Each piece can be built by itself. `groups/` is `crates/groups/src`, `pool/` is `crates/server/src/pool`, and `client/` is `crates/client/src/groups`. A new step
goes through `Fleet`, and so runs in the storms as it is.

| Piece | What it needs | Files |
|---|---|---|
| Backdates in a group | Own keys, as its [rules](group-retention.md) are. Then `load --group` can keep ages | `groups/{request,expiry}.rs`, `cli/src/groups/load.rs` |
| Recovery's rest | Forced recoveries of a pool on real processes. A drop should go by the backup's `seq`, not by its time | `cli/src/admin/health.rs`, `server/src/monitor`, `pool/calls.rs`, `deploy` |
| Scale | A census asks one partition at a time. A client with no hint asks all, and then polls each one's members | `groups/catalogue.rs`, `client/seeker.rs` |

## What the store offers

The library has these for programs that move a range of keys with its versions. A store that does not use them has consecutive `seq`s.

| Part | Rule |
|---|---|
| `Op::PutAt` | Puts a key at a given version. Use a prefix that was never used and that no retention rule matches, since an earlier range delete or expiry would hide the key. The store cannot check that, so nodes refuse it from the network |
| `Commit::replay` | Turns a change of the source's feed into operations with the same effect. It bounds range deletes and expiries by the change's `seq`, and leaves out a put that the change then deletes by range |
| `Commit::under`, `Store::under` | Name a *deed*, which is a key of shard 0, and a *tenure*, which is its version. Under any other, the commit or the read is `moved`. A retry gets its receipt first, and `moved` uses up no number |
| `Identity::scope` | Files the client under one copy of a range, with a digest that does not depend on shards or prefixes |
| `Store::hand_over`, `take_over` | Carry a copy's receipts, used numbers and traces to another copy, in pieces that commits save in their `Summary`. Hand over once early, and what has changed after the old tenure ends |
