# Reading round a damaged copy

A damaged node repairs itself only when its partition can spare it. With another node down that can be hours, and all that time reads
that reached it failed, though a third copy was whole. Only the scrub's findings showed in `cluster status`, and in no metric.

## Who asks the other copy

Only the third option was built. The first two fail on what they cannot do, and not on speed.

1. **The damaged node refuses all reads.** One bad block would take a third of the read capacity, and two nodes with damage in different
   shards and a third down would serve nothing.
2. **Clients retry elsewhere.** It saves a hop, but must be written in each client, and released clients would go on failing.
3. **The node passes the read on.** A healthy read does no more work than before. Both other copies are asked at once, so one that is
   paused costs no wait, at the price of doing the rare read twice. `Header.relayed` keeps a read from going in a circle.

A feed changes copies at its cursor. A dump cannot, since no other copy can be asked for the same root. So a node that knows of a
damaged shard passes whole dumps on, and the one dump that discovers damage fails as unavailable. Checking every shard before the first
chunk would close that gap, and read everything twice for every dump.

Going on from a peer half way was looked at again, and not built. By then the peer is at a later root, and neither its tables nor its feed have the
values that were overwritten since. It could go on only where the rest of the damaged shard is unchanged, and at 25,000 commits/s a shard changes every
50 ms. Having a peer pin the same root from the start would work, and make every dump hold files on two nodes for the sake of one that can be run again.

## Where damage is kept

In the store, which already heard from reads, merges and checkpoints. The scrub and the node's observers now tell it too. A repair reopens
the store, so nothing has to be cleared. The first draft forgot that a *failed* fetch reopens it as well, which would have hidden the
damage until the next scrub. A member therefore hands its damaged shards from one open to the next.
