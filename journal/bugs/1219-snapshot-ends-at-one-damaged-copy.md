# 1219. A feed with a snapshot ends at one replica's damaged table

Status: open
Found by: the tester of the core

**Promise.** P74: with three copies "other copies answer its reads, proofs and feeds". Only a dump is excepted. P196: a snapshot that is cut short gives `reset`, and comes again.

**Trigger.** One bad sector in one of the leader's tables. Run `watch --groups --snapshot`.

**Seen.** 3 of 3 on fd5f8b51: exit 1 after 528 of 2,000 keys, with "is damaged ... repair it from a peer or restore a backup", though two copies are sound. The control holds. This is probably the lead from seed 817.

**Cause.** `Feeds::snapshot` (`server/src/pool/feed.rs`) sends its own damage as the stream's error, and asks no peer. `Nodes::dump` (`client/src/groups/feed.rs`) starts again only after `Unavailable`.

Expected to fail: promise/snapshot-ends-at-one-damaged-copy
