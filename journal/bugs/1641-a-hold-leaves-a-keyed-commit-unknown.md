# 1641. A legal hold leaves a commit with an idempotency key unknown

Status: fixed
Found by: a tester's reading

**Trigger.** A `delete_range` with an `Idempotency-Key`, in a held group, was answered *unknown* with status 423 at every try. The rule for retries says to send it again, and the first try after the hold's removal applied it, however much later that was. No answer was false, and the gateway's page listed that status.

**Cause.** A keyed commit was never called refused, since an earlier try may still apply.

**Fix.** A hold's refusal is saved under the key, as a conflict is, and only then told. So it is true of every try, also one that arrives once the hold is gone.

**Test.** `a_hold_refuses_a_keyed_commit_for_good`, and the script, which failed before the fix.

Its script: promise/a-hold-leaves-a-keyed-commit-unknown
