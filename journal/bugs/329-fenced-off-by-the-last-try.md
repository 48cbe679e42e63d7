# 329. A try at a deposed leader let an earlier one pass a later commit

Status: fixed
Found by: the tester of the clients and connectors, by reading

**How it showed.** In a test, one try was delayed on its way to the leader, and the next went to a node that claimed an earlier term. The commit ended
as unknown, and the first try then overwrote a later commit.

**Cause.** Both clients judged by the last try alone whether a commit was fenced off. Python also took a `Locate` for later because its answer came
later.

**Fix.** Rust keeps the fence of the highest term. Python keeps every fence, and believes only an answer that it asked for after the earlier one had
come.

**Test.** `an_attempt_at_a_deposed_leader_fences_off_no_earlier_one` and `test_a_try_at_a_deposed_leader_fences_off_no_earlier_one` failed without the
fix. The delayed answer has only a test of the new rule. There is no script.

**Cost.** None known.
