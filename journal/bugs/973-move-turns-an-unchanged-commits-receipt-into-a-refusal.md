# 973. A move turns an unchanged commit's receipt into a refusal

Status: fixed
Found by: the tester of the record

**How it showed.** A commit under the caller's own identity changed nothing, and its group moved. The repeat was refused as `superseded`.

**Cause.** Such answers are only in the leader's memory, and a move took along only what records have.

**Fix.** Each round of a move also carries the new answers, from the source's memory to the target's. They follow the piece that a record gets, so no format changes, and 0.4.0 skips them.

**Test.** `test_with_born_a_groups_receipt_moves_and_its_conflict_never_runs`. `promise/move-turns-an-unchanged-commits-receipt-into-a-refusal`, which now sends `born`, and its control hold.

**Cost.** They take room among the target's 32,768 latest answers. A restart or an election still forgets them (275).
