# 1927. A test of secured holds removes their backups

Status: fixed
Found by: CI

**How it showed.** `a_secured_hold_stays_so_when_its_range_gets_a_new_tenure` once found its first hold unsecured.

**Cause.** By reading, the test's own race. To stop further backups it removed the place, and then put a file there. A node that finds its place empty in between rightly calls nothing secured.

**Fix.** The test exchanges the two in one call.

**Test.** That test.

**Cost.** None.
