# 1870. A dump or an erasure of a large channel passes the memory bound

Status: open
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

**Fix** (not tried). Take the outboxes a page at a time, such as `ASKED` of them, and make the futures lazily.

**Elsewhere.** By reading: a receiver with as many senders, and a purge, whose `release_all` lists all that a partition keeps. In one erasure of a sender with 40,000 receivers, another group's letters waited 4.7 s.

**Test.** `promise/dump-or-erase-of-a-large-channel-passes-the-memory-bound`, which is expected to fail.
