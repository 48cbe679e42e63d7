# 1147. On a quiet store, the retries of a commit with no `born` never ended

Status: fixed
Found by: `stress::everything_at_once_keeps_the_promises`, which once never ended

**How it showed.** A bare identity's commit applied nothing. Its caller retried, as the manual says, and was told *unknown* for ever.

**Cause.** Since 1037 the verdict waits for a record of its number, and only another commit made one.

**Fix.** A repeat makes the store save a record that has the number and no commits ([the design](../clients/bare-identities.md#ending-the-retries)). The root and the `seq` stay.

**Test.** `unchanged::without_born_a_repeat_on_a_quiet_store_is_decided_for_good_at_the_same_root`. The stress test has its first workload again.
The script adds replicas, a kill and a move. Script in CI: stuck/retries-with-no-born-never-end

**Cost.** Such a repeat writes and syncs one record, though it changes no shard. That is an exception to "dirty only", and [no final answer is possible without one](../testing/limits.md#the-repeat-of-a-commit-that-changed-nothing-with-no-born).
On a disk with no room for puts, the answer stays *unknown* until there is, or a delete is saved. So it does for names past the 32,768 that can wait for a commit.
