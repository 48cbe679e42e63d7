# 1842. One expiry left observers nothing to read

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A quiet partition's last commit was a timer's. Once history had passed it, `get`, `dump` and `backup` failed on every copy, and only `backup` had a way on without a connection.

**Cause.** An expiry returns no root, and the last returned root must go, since it has the expired value.

**Fix.** `--durable`, as in [1709](1709-dump-of-a-lost-node-lacks-its-last-saved-commits.md). The refusal names it. On a stopped replica it also failed with that same refusal, and now goes by the last checkpoint.
The other way was to have the leader return a root to itself. Observers would then show roots that no caller got.

**Test.** `a_directory_whose_last_returned_root_has_expired_is_read_with_durable`. The script was ported to add the flag where a refusal names it, and now checks the value too.

**Cost.** None.
