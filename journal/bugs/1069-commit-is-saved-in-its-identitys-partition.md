# 1069. A commit was saved in its identity's partition, not its client's

Status: fixed
Found by: the tester of the record

**How it showed.** `client.partition(1).commit(c, client.identity("api-7", 12))` returned a receipt. Partition 1 had no such key, and partition 0's value was overwritten.

**Cause.** The fix of 934 sends any identity to its `home`, where its `born` is current, so a first attempt ran there.

**Fix.** From another partition's client it is only looked up. If it was not saved, the refusal names both partitions.

**Test.** The script and its control hold. Script in CI: wrong/commit-is-saved-in-its-identitys-partition

**Cost.** Finding out through another partition's client never completes an unsaved commit.
