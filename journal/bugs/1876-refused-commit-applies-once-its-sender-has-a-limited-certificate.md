# 1876. A refused commit applied once its sender had a limited certificate

Status: fixed
Found by: the tester of the callers' fixes, before any release had it

**How it showed.** Under the role `write`, a name's number 6 was saved and its number 5 refused. The service got a certificate for that group, and replayed both. Number 5 was saved, over number 6.

**Cause.** A fix of 1758 let the twin stop only a commit whose receipt or verdict it had. A refusal as `superseded` leaves neither. That fix knew of the gap, and took it for one that needs a restart.

**Fix.** That fix is undone, and 1758 is open again. [The decision](../network/what-a-tenant-may-affect.md) has the options.

**Test.** `a_commit_that_was_passed_does_not_run_once_its_sender_is_confined`, and lose/refused-commit-applies-once-its-sender-has-a-limited-certificate.

**Cost.** Bug 1758.

**A second reader** read how a twin is asked, and found no gap. The script holds. No new case was run.
