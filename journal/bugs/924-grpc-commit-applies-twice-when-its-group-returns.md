# 924. A gRPC commit applies twice when its group returns

Status: fixed
Found by: the tester of the clients

**How it showed.** The network held a first attempt. The group moved, the retry was saved there, and the group moved back. The held attempt then ran too.

**Cause.** A tenure of 0 matched any, and the receipt of an identity with `born` does not move.

**Fix.** For such an identity, 0 matches only a tenure that had begun by the header's `seen_seq`. With no `seen_seq` either, the commit is invalid. Requiring the tenure was weighed, and would have stopped each client that follows 0.4.0's steps.

**Test.** `test_an_attempt_with_no_tenure_does_not_run_once_its_group_has_returned` in `python/tests/test_identities.py` fails on 0.4.0. `wrong/grpc-commit-applies-twice-when-its-group-returns` and its control hold.

**Cost.** Such a caller is told `moved` once after each change of tenure, until it has seen a later `seq`. Speed was not measured.
