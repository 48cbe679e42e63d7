# 1010. An expired root authority is still trusted

Status: fixed
Found by: the tester of stated limits

**How it showed.** The manual admitted that the dates of a root in `ca.pem`, and of revocation lists, were not checked.

**Cause.** A trust anchor has no dates, and only an intermediate that was listed beside its issuer was taken out once it expired.

**Fix.** Every listed authority ends at its own date, and counts for the metric that warns two weeks before. A list that is past its next update stays in force, since dropping it would admit what it revokes, and raises an alert.

**Test.** `a_root_that_has_expired_vouches_for_nobody`, and "A revocation list passes its next update" in `deploy/alerts.test.yml`.

**Cost.** A cluster whose root has expired stops at the upgrade, until the root is renewed.
