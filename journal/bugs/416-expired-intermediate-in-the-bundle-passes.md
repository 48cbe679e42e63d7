# 416. An expired intermediate was still trusted if `ca.pem` listed it

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** `ca.pem` had a root and its intermediate. A new client of that intermediate saved a put 3 s after it had expired.

**Cause.** Each certificate of `ca.pem` became a trust anchor, and an anchor has no dates.

**Fix.** One that another of the file has issued is an anchor only until it expires. The set is made again at that moment, which also has the open connections checked.

**Test.** `an_intermediate_among_the_authorities_is_trusted_only_until_it_expires` gave up without the fix. `secure/expired-intermediate-in-the-bundle-passes` holds.

**Cost.** A cluster that runs on such an intermediate must renew it before it upgrades. The date of an authority that no other in the file has issued is still not checked, as the manual now says.
