# 372. A read error that passed took other damage out of `status`

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A lone node had found wrong bytes in one segment. Another gave EIO once, and a minute later `status` named nothing. The fix of 293 caused it.

**Cause.** The shared files had one finding between them, and so had each shard's. The read error took that place, and was then forgotten.

**Fix.** Findings are kept by file. `status` still shows one for each shard, and one for the shared files. It names wrong bytes before a read error.

**Test.** `unreadable::a_read_error_that_passes_takes_no_other_damage_off_the_list` in the simulator's `store` suite fails without the fix.
`promise/passing-read-error-hides-real-damage` holds.

**Cost.** The log has a line for each damaged file, where it had one for each shard.
