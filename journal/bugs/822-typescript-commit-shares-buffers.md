# 822. A TypeScript commit shared its caller's buffers

Status: fixed
Found by: a tester who did not write the code

**How it showed.** Three puts that filled one buffer with three keys saved only the last.

**Cause.** `Commit` kept each array until it was sent.

**Fix.** It copies the bytes as it gets them. That copy was not timed.

**Test.** `a commit keeps the bytes that it was given, though their array changes` fails without the fix.
