# Where the manual was weaker than the brief or the design

The review of 5e87bd0 listed 22 such places. Numbers are those of the entries in `bugs`, and "proof" means a section of [limits](limits.md).
Whatever does not hold is among the README's known issues.

| # | The stronger promise | Now |
|---|---|---|
| W1 | Never an earlier root after a crash | Holds for crashes alone. One flipped bit in the last records is mended (12, 232, 267). Records that the disk blanks are lost on a lone node, with the proof in 12 |
| W2 | A torn commit leaves no trace | Holds (79, 379). Every sweep and storm requires it |
| W3 | Observers show only roots that a commit returned | Holds up to the node's socket. The network may lose the reply: proof |
| W4 | An observer notices a swap for an older copy | Holds (34, 333) |
| W5 | An observer lags by at most a second, or says stale | Holds after an expiry and a hang-up too (8) |
| W6 | The same in a time namespace | Holds (35) |
| W7 | A commit touches its shards' files and one small record that names every shard's root | It touches just those. The record names the other roots by the global root, since 4,096 roots in each would be a cost for each shard, which the brief forbids. It may carry copies of the shards' entries, and is then not small. Checkpoints come later, and without them the log and a restart would grow for ever |
| W8 | A commit that changes nothing writes nothing | The commit writes nothing. For the work that it can set off see 80. A put of the same value makes a new version, as the design says, unless the commit has `skip_unchanged` |
| W9 | Only shards that changed do disk work | Not under retention and load: 274. Space is booked only past logs that are being written. The clean stop that syncs all shards is that of 0.1.0 |
| W10 | A disk error fails the commit | It is refused where the node can know, and else unknown: proof |
| W11 | A full disk stops no open, read or delete | Holds for a disk that the store filled (47, 49, 51). Another program can stop deletes: proof |
| W12 | A disk that the store filled needs no operator | Holds for commits (49, 50, 65). After a crash `Store::compact` still waits for a returned root, since observers must be able to read the last one; the command makes that commit itself |
| W13 | Saved survives any crash | Holds for crashes. Damage is a loss of the same bytes as a rollback, and two at once have a proof. A growing node has one copy until a second votes, as it had before |
| W14 | An old disk catches up before it answers | See 6 and 95. A lone node's old disk, and nodes that are cut off from a recreation, have proofs |
| W15 | A retry gets the first result | Not for a commit that changed nothing: 275, 137 |
| W16 | A retry returns its first `seq` and root | Holds within the table of receipts, whose bound has a proof. Another commit under an identity of 0.1.0 no longer gets a receipt (13, 245) |
| W17 | A wrong clock never hastens a deletion | See 45. A caller's clock that is ahead no longer does (14) |
| W18 | A date maps to a `seq` | Exact as far as history reaches, unless a clock was far ahead (37). Early beyond that: proof |
| W19 | One memory budget covers all shards | See 77, 195 and 201. The 128 MiB of the process itself, a backup's packs and waiting connections' buffers belong to no shard, and are still on top of `--memory` |
| W20 | An idle node writes nothing | Held in the fleet's rig on one starved core, once 92 was fixed. The 900 machines were not run again |
| W21 | 2 TB on a node, and 300 nodes under load | Not run, for want of such machines. The README says so |
| W22 | Any crash | Only on a disk that keeps what it has synced, since a store has nothing else to go by. For ext4 with no journal see 46 |
