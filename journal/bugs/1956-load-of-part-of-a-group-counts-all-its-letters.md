# 1956. After a restore, an overwriting load of part of a group makes a replayed commit's letter vanish

Status: open
Found by: the fixer of 1953

**How it shows.** The scene of [1953](1953-refused-plain-load-drops-a-replayed-letter.md), but the receiver gets its later dump of one lane, with `--overwrite`. The letter was for another lane, and its replay is dropped.
By reading, a load into the empty group does the same, and a replay of the group's own keyed commit gets its old receipt. Plain loads have [1965](1965-plain-load-drops-a-replayed-letter-that-deletes.md) and [1966](1966-plain-load-of-a-lane-doubles-a-replayed-letter.md).

**Cause.** A load of a group's own dump brings back all the stubs and records of that `seq`. Neither says which keys its commit wrote.

**Not built.** A dump now says that it is partial, but not which letters it has. To bring back no stub would turn this loss into a double for the letters that are in the part. A right answer needs each stub to name its lanes, or a refusal of such a load while spans wait. There was no time to try either.

**Test.** `lose/refused-plain-load-drops-a-replayed-letter` with `part overwrite`, which is expected to fail.
