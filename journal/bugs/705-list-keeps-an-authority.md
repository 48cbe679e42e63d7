# 705. A revocation list keeps a removed authority trusted

Status: fixed
Found by: a tester of the change that caused it

**How it showed.** The last step of a change of authority was refused, since `crl.pem` still had the old one's list.

**Cause.** A list of an unknown authority made the whole set of files invalid.

**Fix.** Only a changed file with no list of a known authority is refused.

**Test.** `secure/a-list-keeps-a-removed-authority-trusted`
