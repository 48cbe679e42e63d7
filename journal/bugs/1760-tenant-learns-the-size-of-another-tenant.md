# 1760. A limited certificate learned the size of another tenant

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** A group had its own range. A certificate for another group ran `ranges`, and saw it go from 0 to 4 MB.

**Cause.** The call is open to all, since it finds routes, and gave sizes to whoever asked.

**Fix.** A limited certificate gets none, and `ranges` then prints no `bytes`. It still sees ranges and tenures, which it needs to route.

**Test.** `test_a_limited_certificate_is_told_no_sizes`, and secure/tenant-learns-the-size-of-another-tenant.

**Cost.** A tenant cannot see its own range's size either.
