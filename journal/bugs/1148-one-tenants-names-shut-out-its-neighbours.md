# 1148. One tenant's client names shut its neighbours out of new names (the rest of 201)

Status: fixed
Found by: a lead that the fix of 201 left

**How it showed.** A certificate limited to one group gave each commit a new client name. After 553,000, on `--memory 32MiB`, another tenant's first name was turned away.

**Cause.** Traces of dropped names had one limit for the whole store, and none said whose it was.

**Fix.** A tenant's trace has 16 bits of its group's hash in its own, so a binary search counts them, on any replica and after any move. A tenant takes a new name only while it leaves as much room as it has used.
A count in memory was weighed, but each restart would give the tenant a new share.

**Test.** `traces::tests::a_tenant_leaves_as_much_room_for_names_as_it_takes`. `secure/one-tenants-names-shut-out-its-neighbours` and its control hold.

**Cost.** A tenant gets half of the names, and the next that does the same a quarter. Names become traces only later, so several such tenants together can still use up the room.
One group in 65,536 shares a given tenant's count. A new name of a tenant with 8 million traces meets an old one's hash, and is *unknown*, once in 30 million.
A sender that may write every group has names of no group, and can use all the room.
