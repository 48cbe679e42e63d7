# 1044. Second recovery ignores one copy

Status: fixed
Found by: the tester of the fixes of leases

**How it showed.** A rerun with `--one-copy` exited 0 during the wait for leases, and commits stayed refused. After the wait it said "needs no recovery".

**Cause.** Only a recovery's first entry took the option.

**Fix.** A leader whose commits wait for a second copy takes it from any later request, and clears the flag in the membership.

**Test.** `leases::a_second_request_can_accept_one_copy`.

**Cost.** None.
