# 934. Another partition's client calls a saved commit refused

Status: fixed
Found by: the tester of stress

**How it showed.** A commit to plain partition 1 was `Unknown` and saved. A client of partition 0 called it `Refused`.

**Cause.** The identity named no partition, so any store judged it.

**Fix.** An identity names its `home` ([why](../clients/born-in-groups.md)), and is sent there. A refusal by another store becomes *unknown*.

**Test.** `test_another_store_does_not_refuse_what_may_be_saved` in `python/tests/test_identities.py` fails on 0.4.0. `wrong/other-partitions-client-calls-a-saved-commit-refused` and its control hold.

**Cost.** A program that keeps only an identity's four older fields loses this protection. Speed was not measured.
