# Less plumbing in the clients

**Problem.** A model-written trial built a chat backend on 0.5.0, and marked the lines that were there only for what the store lacks: 69 of 175. Ported to these calls and to timers, and run again, it has 16 of 118.

| Gap | Before | After | By |
|---|---|---|---|
| Keeping a copy | 14 | 1 | `mirror` |
| Read, then write | 12 | 0 | `transact` |
| Disappearing messages | 11 | 0 | Timers. The port no longer removes an expired message's reactions |
| Scans to their end | 7 | 0 | `entries` |
| An index of an appended key | 4 | 1 | `appended()`. A letter cannot name its sender's key |
| Which condition failed | 3 | 0 | A conflict's fields |
| Lists of groups and lanes, and deletes by prefix | 4 | 0 | `groups`, `lanes`, `delete_prefix` |
| Indexes, one user's legal hold, a letter's conditions, erasing a user | 14 | 14 | |

## Choices

**A conflict's fields come from its message.** New fields on the wire would have changed `CommitError`, the verdicts that stores keep and hand over, and every program that matches on it, and 0.5.0's nodes would not send them.
The message already had the condition's place and the stored key. One type now spells and parses it, and the client decodes its own commit, only after a conflict, to name the caller's lane and whole key.
Two `add`s whose stored keys share their first 128 bytes cannot be told apart, and then no key is named.

**`transact` keeps no state in Rust.** Its function runs in the caller's language, which sends what it read along with the commit. Rust makes the conditions, and answers with a receipt or a pause. So a fork or a cancellation has no handle to mend.
Its reads are at different roots, so a function may fail on a state that never was. Its error therefore stands only once a commit of just its conditions has passed. A scan cannot be guarded, since no condition covers a range.

**A listing seeks.** Each name costs one seek in each shard that has it, and shards are merged by the stored spelling, so a cursor outlives a move that changes their count. An index of names would have cost every commit a write.

**A mirror's wide update stays a predicate.** Turning a range delete or an expiry into single deletes would need the client to hold every key. Reading the range again would give keys from a later root than the feed's.

**JSON names an appended key by a list of parts.** A placeholder in the text was shorter, but a user's message could then have contained it.
