# Each prefix's highest number

## The problem

An append must go after every number that its prefix has had above the `seq`. Release 0.5.0 kept 128 prefixes for each shard, with floors for the rest, and carried counts through a move by making
the target's `seq` leap. That gave bugs 1168 and 1224, and each patch of it gave another (1253, 1254, 1255). The study's trial needed only the manual's recipe: import a Slack id, append, delete that message and move the group.
The next message got `m/…308` after `m/…1512085950000217`, in 300 of 300 conversations.

## Where the fact lives

| Option | Outcome |
|---|---|
| Refuse such keys | It ends imports |
| One offset for a store | Any unrelated key of 20 digits exhausts it |
| Hidden keys among the shard's own | A plain store has no key that a caller cannot spell, so every scan, feed and range delete would have to pass over them |
| A second tree with merges of its own | The planner, its bookings and its claims would all need a second kind of job |
| **Runs of ordinary tables that the flush writes and merges** | Chosen. Images, backups, `verify` and the removal of files already go by `TableSet::tables` |

The manifest lists up to 64 prefixes itself, so a shard with a few imported conversations has no extra file or sync. If the disk refuses a table of numbers they stay in that list, since the flush may be what frees space.
The price of merging in the flush is that one flush now and then rewrites all of a shard's numbers.

**A wrong first build** kept a map in every log from the first put, and copied it for each flush. These are 3 million tiny puts with a prefix each, on a debug build with `--memory 256MiB` and a machine at load 80, so the times are rough:

| | Peak resident | Import |
|---|---|---|
| The same keys with no number | 137 to 139 MiB | 5 to 8 s |
| A map in every log | 584 MiB, which is past the bound | 24 s |
| **A bound in the log, a map once an append asks, and flushes that spill every 32,768** | 145 MiB | 10 s |

Once all those keys were deleted, the shard had 28.7 bytes for each prefix. After a kill, 20,000 appends to random ones all got the right number.

## Moves

The source knows only hashes, so a prefix's id has its position and its lane's hash, from which the target finds the shard. The plan was to carry the numbers as `Handover` is carried. That is in a batch's summary, which 0.5.0 must still read,
and which a shard's log lacks, so a flush could not derive them. They go as *markers* instead: deletes of own keys that no caller can spell. Those need no new operation, and 0.5.0 takes them for deletes of nothing.
Bug 1254 came from a marker that a caller could spell, so one counts only in a pooled store, and only as a whole key.

One walk before the copy is enough, since later puts come with the feed. So nothing is added under the seal. The exception is a put that its own commit deletes by a range, which `replay` leaves out. It gets a marker.

## Revivals

The lost appends of a prefix that is ahead of the leap would be numbered again. The plan added `revived` less the entry's version at each append. But the order stage does not know a range's `revived`, and a flush after the leap forgets a number that the `seq` has only just passed.

| Option | Why not |
|---|---|
| Rewrite every number before the verdict | An interrupted reconcile adds twice, and a later revival from the same backup then falls below that |
| Add a constant | A second revival from one backup repeats the first one's numbers |
| Add the whole rise in `revived` | A copy whose store's `seq` has passed the number, and so forgotten it, can be revived below what another history made of it |
| **One marker in the verdict's commit, which adds a sixteenth of that rise** | Chosen |

That is over 2^32, so it holds unless one prefix has lost more appends than that. The third row's case remains only where about eight revivals of the pool lie between a copy and its own.
No revival can know of an import that was itself lost.

## Earlier releases

To scan at the open would keep a large store closed for minutes. So a shard is scanned in the background, or by its first flush, which is the first moment at which a new delete could take a key out of a table.
Until then an append searches the tables, ignoring the log's deletes. The order stage's ceilings, which bounded that search, are gone.

**Prefixes with no key left** were bug 1290. 0.5.0 listed a prefix by a hash with its copy's number in it, so such an entry has no id, no position and no lane.

| Option | Verdict |
|---|---|
| Carry it by a leap of the `seq` | Kept below 10^9. Above that it is bug 1224 |
| One floor for the range, for prefixes with no number of their own | Wrong. A put of any lower number that is ahead gives the prefix its own, and the next append falls below the lost one |
| One floor for all of the range's prefixes | It never repeats. But one tenant's deleted key of 20 nines would end every other tenant's appends, and each prefix would be ahead for good |
| The whole list in each target shard's manifest | Up to 500,000 entries there |
| **Aliases: ids in a space of their own, in the ordinary runs** | Chosen. It is exact, and a shard without any pays one empty loop for each append that is ahead |

A copy has one ancestor, so it has at most 8,192 aliases, normally of one origin. An append there makes one more lookup. The first sketch kept aliases for the shard and not for the copy. Each move would then have passed on those of every range that had ever used its shards.
For the same reason the drop of a copy now ends 0.5.0's list too. Aliases have no position, so a revival of any part shifts all of its copy's, once, by the share of the part that was revived longest ago.

## Erasure

An id holds hashes and a position, as a letter's marks do. The number itself stays after an `erase`, as it did in 0.5.0, since a group of the same name must not repeat it. The manual says so.

## How it was attacked

- `tree::tests::numbers` checks one shard against a map, through failed flushes, merges, rollbacks, markers and an upgrade.
- The storms have an importer. Its appends must be exactly the next without a revival, and above all lost ones with one. No `seq` may follow a number.
  Seeds 0 to 311 passed, with 900,000 appends after a move and 220,000 after a revival. So did a million prefixes through an expiry, a move and two revivals, in stores of 16 MiB. Three planted bugs were each caught.
- A pool of 0.5.0 imported 1,000 prefixes and was upgraded node by node, with emptied nodes that fetched from each release. No number was reused under any leader, or after a move. The first appends of 883 skipped to 0.5.0's floor, as they would have there.
- An older test's random keys found a panic in the parser of stored keys, which until then had seen only a pool's own.

## What ordinary commits pay

Three copies of 2 cores each took the `crowd` workload, in which most commits append, at 25,000 a second for 30 s. Each build had three runs, in turn, on a quiet machine with thin LTO. No key there is ahead.

| | Before, 97bec23a | After, d1423abb |
|---|---|---|
| Steady median, ms | 8.3, 4.4, 4.2 | 4.7, 4.2, 4.1 |
| Steady p99, ms | 167, 86, 83 | 107, 79, 85 |
| The first copy's share of its cores, % | 70, 68, 68 | 68, 64, 64 |
| CPU seconds of the whole run | 230, 219, 217 | 225, 217, 217 |

So they cost no more. The differences are too small to claim as a gain. Appends to prefixes that are ahead were not timed on that machine.
