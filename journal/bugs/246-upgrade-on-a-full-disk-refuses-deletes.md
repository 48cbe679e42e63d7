# 246. A node that was upgraded on a full disk refused every delete for 30 s

Status: fixed
Found by: the tester of the store's later fixes

**How it showed.** A store of 0.2.0 with 4,096 written shards had its 16 MiB back from the reserve, and still refused. The fix of
bug 226 caused it, and no release had it.

**Cause.** The marks went by the 64 MiB that the reserve should now hold, until maintenance first came to rest.

**Fix.** The marks start from the room that the open finds.

**Test.** `full_disk::last_room::a_store_that_opens_on_a_full_disk_with_a_smaller_reserve_takes_deletes_at_once` failed without
the fix. The tester's script holds.

**Cost.** None. The larger reserve itself means that such a store needs 48 MiB more free space before it takes puts.
