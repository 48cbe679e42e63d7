# 1219. A feed with a snapshot ends at one replica's damaged table

Status: fixed
Found by: the tester of the core

**Promise.** P74: with three copies "other copies answer its reads, proofs and feeds". Only a dump is excepted. P196: a snapshot that is cut short gives `reset`, and comes again.

**Trigger.** One bad sector in one of the leader's tables. Run `watch --groups --snapshot`.

**Seen.** 3 of 3 on fd5f8b51: exit 1 after 528 of 2,000 keys, with "is damaged ... repair it from a peer or restore a backup", though two copies are sound. The control holds. This is probably the lead from seed 817.

**Cause.** `Feeds::snapshot` (`server/src/pool/feed.rs`) sends its own damage as the stream's error, and asks no peer. `Nodes::dump` (`client/src/groups/feed.rs`) starts again only after `Unavailable`.

**Fix.** Snapshots and groups' dumps now do as a plain dump does (`service/pages.rs`). With other copies, damage half way is `UNAVAILABLE`, so a feed resets and asks again.
A copy that knows of damage in a shard that it would read passes on another copy's stream. Clients did not change.

**Test.** Script in CI: promise/snapshot-ends-at-one-damaged-copy

**Cost,** by reading. While a shard is known to be damaged, its groups' dumps and snapshots need another sound copy, even if their own keys lie elsewhere in it.
