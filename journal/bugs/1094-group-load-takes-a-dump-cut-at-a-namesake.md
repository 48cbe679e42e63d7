# 1094. Group load takes a dump that is cut at a namesake (the rest of 920)

Status: fixed
Found by: the fixer of 920, by reasoning

**How it showed.** A filter had put `lane` in the place of `shard`, and the dump was cut after a key with the last key's name. `load --group` exited 0 with 2 of 8 keys. It also took the bare first line of a `dump --groups` of 0.4.0.

**Cause.** It took whatever might be a whole dump.

**Fix.** Under a first line that names its last key, a line with no `shard` is refused, unless that key is in shard 0. Every empty dump now marks its first line as `last`, and a lone first line without that is refused.

**Not chosen.** Counting the namesakes in the first line: the `load` of 0.4.0 refuses a field that it does not know, and the dumps that exist have none.

**Test.** `lose/group-load-takes-a-dump-cut-at-a-namesake`.

**Cost.** Such a filter must keep `shard`, or drop the first line. `load --group` refuses the dump that 0.4.0 made of an empty plain store.
