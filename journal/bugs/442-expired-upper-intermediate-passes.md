# 442. An intermediate in `ca.pem` outlived the one that had issued it

Status: fixed
Found by: the tester of the clients and TLS

**How it showed.** `ca.pem` had a root and two intermediates, one under the other. A client of the lower one saved a put after the upper had expired.

**Cause.** The fix of 416 went by each certificate's own date.

**Fix.** One is trusted only as long as some listed issuer of it is.

**Test.** The second case of `the_expiry_is_that_of_the_first_intermediate_above_the_certificate` failed with this rule taken out. `secure/expired-upper-intermediate-passes` holds.

**Cost.** That of 416.
