# 1898. A namesake stops a commit whose `since` shows that it is new

Status: open
Found by: a tester of the fixes

This is bug 1854 with `since`, which the API's recipe asks for. It is a gap in the proof, and not a new symptom.

**What happens.** A backend commits as `worker-1` in one group, and lets its receipts go. A tenant of another group then sends its first commit under that name, with a `since` above the `seq` of every commit of the backend. It gets *unknown*: "the store no longer knows … send `since` with new commits". With `control` the backend keeps its receipts, and it is saved.

**Why the proof fails here.** It says that the commit may be the retry of one whose receipt has gone. But any attempt of it has a `seq` above `since`, and every dropped receipt lies below. One number for each name, the `seq` of its latest dropped receipt, would tell, and is bounded. `Ledger::may_have_judged` does not use `since` for a name that is still remembered. The proof stands for a commit with no `since`, or with one from before the namesake's last dropped receipt, as beside a backend that is always busy.

**Weighed, and not built.** An identity that follows its group drops its `since`, which speaks of one store's `seq`s. So callers may send one from another partition, and to believe that would apply a retry twice. And it would help only with numbers whose receipts have gone: the tenant's next meets one that is kept, which is 1758.

**0.6.0** has the fault too (1758).

**Test.** `secure/namesake-stops-a-commit-whose-since-shows-it-is-new`, which is expected to fail.

[A fourth reading](../network/what-a-tenant-may-affect.md#a-fourth-reading) shows that any fix needs a write for a refused commit, or the table of names on disk.
