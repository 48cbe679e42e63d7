# 1830. A limited certificate could not make an identity for its own group

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** `acme.identity(…)` and `locate --group acme` were denied, with the advice to name a group.

**Cause.** They ask the leader for its fence by a read, which named none.

**Fix.** That read names the group and its tenure, and is made again if the group has moved.

**Test.** `test_a_limited_certificate_makes_identities_for_its_own_group`, and promise/limited-certificate-cannot-make-an-identity.

**Cost.** None.
