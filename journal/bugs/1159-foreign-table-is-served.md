# 1159. Foreign table is served

Status: open
Found by: the tester of the tables and growth

**Promise.** P73, guarantee 10: a changed file gives an error, never a wrong value. It is bug 185, whose fix covered only logs.

**Trigger.** A table is replaced by another store's of the same name and layout, as with records of one size. That needs a misplaced copy and equal block offsets, so it is rare: with compressible values the two files' names or lengths differed.

**Seen.** 3 of 3: `get` gave the other store's value. After a merge it is the store's own, and `verify` exits 0. Control, 1 of 1, holds.

**Cause, by reading.** `Writer::new` (crates/tree/src/table/writer.rs) makes the salt from the table's id and shard alone, so every store's table of one name has one salt. The manifest already holds each salt, so it could be random, or mixed with the store's salt, with no change of format.

Expected to fail: wrong/foreign-table-is-served
