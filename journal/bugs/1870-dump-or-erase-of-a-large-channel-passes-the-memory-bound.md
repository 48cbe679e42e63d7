# 1870. A dump or an erasure of a large channel passes the memory bound

Status: fixed
Found by: the tester of the core

**Trigger.** Plain use, with no fault. A group has sent one small letter to each of 100,000 groups, and all have arrived. It keeps them for 5 to 15 minutes, or until a backup. Meanwhile someone runs `dump --group`, `erase` or `compact --group` on it.

**How it showed.** Every run. With `--memory 128MiB` the bound is 256 MiB, and the leader's peak is about 86 before the command.

| Command | Peak, MiB |
|---|---|
| `dump`, of a group that has no key at all | 422 and 423 |
| Four such dumps at once (`dumps`) | 1,147 |
| `compact --group` | 524 |
| `erase` | 628, and 357 with 50,000 members |
| `dump` or `erase` of another group (`control`) | 87 and 88 |

That is 3 to 5 KiB for each receiver and each command, with no limit, so a container of the documented size would be killed. The commands exit with 0. On three copies, with 512 MiB and 60,000 receivers, one dump took the peak from 152 to 380 MiB.

**Cause.** By reading, and not profiled. All outboxes of the group are held at once, and nothing counts them.
- `await_letters` in `crates/server/src/pool/drain.rs` collects a `Kept` for each, with three `Op`s and their six keys. `lacking_in` then moves each into a `Vec` of its own in `placed`, whose first `push` reserves room for four. `open_group` in `pool/queries.rs` and `drain` both call it.
- `condemn` in `pool/release.rs` builds a `Vec` with one future for each outbox, before `buffer_unordered`. `release_in` lists every `Kept`.

Bug 1773 is about the time to seek through groups that have no letters. A fix that indexes outboxes leaves this.

**Fix.** Dumps, erasures, compactions, purges and recalls take about a thousand outboxes at a time. A compaction or a purge reads their records from one snapshot, so that one backup of each receiver still does.

**Test.** `promise/dump-or-erase-of-a-large-channel-passes-the-memory-bound`. Four dumps at once now peak at 209 MiB. Most of the rise that is left is the node's observer, which they share.

**Cost.** A dump or an erasure that waits now names only outboxes of the first page that has any.
