# 901. A repeated conflict replaces a later value

Status: fixed
Found by: the tester of stated limits

**How it showed.** A commit with the caller's own identity conflicted. After an election or a restart its repeat was saved, over another caller's later value.

**Cause.** A commit that changes nothing may write nothing, so only `born` tells its repeat from a first attempt (137 has the proof). `born` was optional, and groups took none.

**Fix.** Groups take `born`, and each client makes such an identity in one call ([the design](../clients/born-in-groups.md)). A node calls a commit invalid if it has an identity with no `born`,
something to apply, and conditions or `skip_unchanged`. That uses up no number, and a saved commit's retry still gets its receipt.

**Test.** `a_conflict_with_born_does_not_run_after_a_kill_and_a_saved_commit_keeps_its_receipt`. `lose/repeated-conflict-replaces-a-later-value` and its control hold.

**Cost.** Such programs must add `born`. If an election, a restart or a move comes before such a commit is saved, even a planned one, it is refused and needs a new identity.

**What it left.** A commit with no `born` can still change nothing if an `add` fails or it is refused. A store in the caller's own process, as with `apply --dir`, does not require `born`.
Those are bug 1037. Clients of 0.4.0 cannot send `born` to a group (1033).
