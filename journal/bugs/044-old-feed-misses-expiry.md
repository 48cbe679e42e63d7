# 44. A feed client of 0.1.0 silently lacked expiries by pattern

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A mirror that was built from its feed kept expired messages for good.

**Cause.** Expiries had been moved to `other_ops`, which that release does not read, so that it would not stop at them.

**Fix.** Whatever changes keys is in `ops`. A client of 0.1.0 stops there with an error. Both clients of 0.2.0 read an expiry in either place, which
was checked with the released command and package, so no flag is needed.

**Test.** `no_client_can_overlook_an_operation_that_changes_keys` takes the place of the test that asserted the old layout. With expiries
put back in `other_ops`, it fails. `wrong/old-feed-misses-expiry` exits 0.

**Cost.** Feed clients of 0.1.0 stop at the first expiry by pattern. A client of one's own that looks for expiries only in `other_ops` must take them
from `ops` too.
