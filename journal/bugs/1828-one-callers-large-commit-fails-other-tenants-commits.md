# 1828. One caller's large commit made other tenants' commits unknown

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** A commit had a letter for each of 60,000 members. It was unknown, and so were all others in flight to that partition.

**Cause.** That of 1762.

**Fix.** That of 1762.

**Test.** `a_request_that_no_node_would_take_fails_alone`, and promise/one-callers-large-commit-fails-other-tenants-commits.

**Cost.** None beyond that.
