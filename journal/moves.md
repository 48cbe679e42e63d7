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

## Not built

Ages do not move, so no retention rule may match a moved key. Size limits leave no headroom for a copy's prefix.
