# 971. A group's commit outlasts its timeout

Status: fixed
Found by: the tester of the clients

**How it showed.** With `timeout=2`, a commit that first waited for its route took 3.6 s.

**Cause.** A partition's lane began a new timeout for each request that it was given.

**Fix.** A commit or a read carries its start. The lane's window took deadlines to be in order, so it now lists those that are not. A group's other calls have one timeout around all their steps.

**Test.** `a_request_that_first_waited_elsewhere_ends_before_those_ahead_of_it`. `promise/groups-commit-outlasts-its-timeout` and its control hold.

**Cost.** A commit that finds its route late ends as *unknown* more often.
