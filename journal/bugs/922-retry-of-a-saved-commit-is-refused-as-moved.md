# 922. The retry of a saved commit is refused as moved

Status: fixed
Found by: the tester of the clients

**How it showed.** A gRPC caller's commit was saved, and its group moved. The retry at the same node was `refused`.

**Cause.** The receipt had left with the group, and the node refused without it. It also passed the commit to the store with no identity, where a full queue could refuse it as `overloaded`.

**Fix.** `Commit` and `CommitStream` answer `unknown`, with the cause `moved`, for any identity whose receipt moves. With no seat, such a commit never reaches the store.

**Test.** `test_a_retry_where_its_group_has_left_is_unknown` in `python/tests/test_identities.py` fails on 0.4.0. `wrong/retry-of-a-saved-commit-is-refused-as-moved` and its control hold.

**What failed.** One answer for all callers. By reading, 0.4.0's clients take any `unknown` on a stream for a reason to resend to the same partition until their time runs out.
So the project's clients, which `user-agent` names, are still told `refused`. They follow the group, and never show that answer.

**Cost.** That answer's status is now `UNAVAILABLE`. Speed was not measured.
