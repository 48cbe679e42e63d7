# 185. A node served another store's shard log as its own

Status: fixed
Found by: the tester of the core

**How it showed.** A log file was replaced by the one of that name and length from another store. The node gave its values, and after a flush `verify`
passed.

**Cause.** A cold log was checked only by its entries' checksums, which know the shard and not the store. Observers also follow the chain of hashes,
and the node did not.

**Fix.** When a cold log is read, each file's entries must lead to the root that the catalog has for it.

**Test.** `crates/store/tests/foreign_files.rs`. Without the fix the other store's value came back. `wrong/foreign-log-is-served` holds.

**What failed.** Nothing was tried before this.

**Cost.** Each log is hashed once, at its first use after an open. Not measured.
