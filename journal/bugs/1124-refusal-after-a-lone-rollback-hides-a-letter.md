# 1124. After a lone node's rollback, an unknown commit whose letter arrived is called refused (1031 by another way)

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** A commit under `identity()` was unknown, and its letter arrived. Its lone node started from a snapshot, and refused the retry. Sent anew, it gave one debit and two credits.
A client's own resend could likewise get a conflict.

**Cause.** The doubt of 1031 goes by `revived`, which a rollback does not change.

**Fix.** A commit with letters fails only as *unknown* if an earlier run of a lone node may have had it. Such a node doubts every `born` but its present one.
A client also marks the identities that it made or resent there, so that the doubt follows the group through a move or a growth.

**Test.** `a_lone_sender_on_an_old_disk_refuses_no_commit_whose_letter_may_have_come`, the script with `grown`, and that of 1120 with `conflict`.

**Cost.** After a plain restart of a lone node, or a move from or to one, an unsaved commit with letters and an earlier identity is *unknown*, where it was refused.

**What is left** is bug 1185.
