# 169. A restart just after an `expire` kept its space for good

Status: fixed
Found by: the tester of the store

**How it showed.** 367 MiB of tables held 73 MiB of live values after the restart.

**Cause.** An open worked out what a shard had yet to review from its log and its upper tables. A flushed `expire` is in neither.

**Fix.** A shard whose tables have a floor is reviewed after an open.

**Test.** `rules::expired_space_comes_back_after_a_restart_between_the_flush_and_the_merge`. On the old code 2 MB stayed.
`promise/expired-space-stays-after-restart` holds.

**Cost.** A sample of each such shard is read after an open. Not measured.
