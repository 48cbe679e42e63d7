# 1956. After a restore, an overwriting load of part of a group makes a replayed commit's letter vanish

Status: fixed
Found by: the fixer of 1953

**How it showed.** The scene of [1953](1953-refused-plain-load-drops-a-replayed-letter.md), but the receiver gets its later dump of one lane, with `--overwrite`. The letter was for another lane, and its replay is dropped.
By reading, a load into the empty group does the same, and a replay of the group's own keyed commit gets its old receipt. Plain loads have [1965](1965-plain-load-drops-a-replayed-letter-that-deletes.md) and [1966](1966-plain-load-of-a-lane-doubles-a-replayed-letter.md).

**Cause.** A load of a group's own dump brings back all the stubs and records of that `seq`. Neither says which keys its commit wrote.

**Fix.** A load changes no stub any more. It records what it has put, and the courier judges each operation of the replay by that. See [the design](../groups/replays-after-loads.md).
A load of a part into the empty group puts the group's own earlier keys in doubt, and only a whole dump in the empty group brings a receipt back.

**Test.** `reloads::no_load_makes_a_replayed_letter_vanish_or_apply_twice`, and `keyed::no_load_of_part_of_a_group_leaves_a_receipt_that_may_be_wrong`. Script in CI: `lose/refused-plain-load-drops-a-replayed-letter` with `part overwrite`.

**Cost.** See the design.
