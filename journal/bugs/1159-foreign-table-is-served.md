# 1159. Foreign table is served

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** A table was replaced by another store's, of the same name and layout. `get` gave that store's value, and after a merge `verify` exited with 0. It is bug 185, whose fix covered only logs.

**Cause.** A table's salt was made from its id and shard alone, so every store's table of one name had one salt.

**Fix.** A number that is drawn at each open goes into the salt too. That also tells apart replicas, and copies of one directory. The manifest already holds each salt, so images and backups carry it, and no format changes.

**Test.** `nor_is_another_stores_table` in `crates/store/tests/foreign_files.rs`, and `wrong/foreign-table-is-served`.

**Cost.** Two copies no longer write a table with the same bytes by chance, which a fetch or a backup could have skipped.

**What is left.** Two tables that earlier releases wrote still pass for each other in a read, until `compact` has rewritten either. The scrub and `verify` know them by their hashes.
