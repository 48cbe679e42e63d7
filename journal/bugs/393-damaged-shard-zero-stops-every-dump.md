# 393. Wrong bytes in shard 0's log stopped every dump of a lone store

Status: fixed
Found by: the tester of the core

**How it showed.** `dump --shard 3` failed with the damage of shard 0.

**Cause.** A dump gives ages, and the list of recent loads is in the logs of shard 0.

**Fix.** A lone store's dump warns, and goes on with the loads that it could read. The keys of the others then count as newer, which only delays their expiry. A read error still fails
the dump, since it may pass, and a replica leaves the dump to another copy.

**Test.** `unreadable::wrong_bytes_in_shard_0_leave_the_other_shards_their_ages_and_a_read_error_fails` in the simulator's `store` suite fails without the fix. The tester's script holds.

**Cost.** For a dump by address, the warning is only in the node's log.
