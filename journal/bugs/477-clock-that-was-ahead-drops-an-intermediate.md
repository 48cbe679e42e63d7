# 477. A clock that had been ahead dropped a listed intermediate for good

Status: fixed
Found by: a reading of the fix for 416
Last fix tried by: the tester of the clients' and backups' fixes, who read it and reran its script

**How it showed.** A node's clock was two hours ahead for a moment, past the date of an intermediate in `ca.pem`. With the clock right again, that one's
clients were still turned away 30 s later. The fix for 416 caused it: 0.2.0 passes the script.

**Cause.** The set of authorities was made again only when the clock passed a date going forward.

**Fix.** It is made again whenever a date is on the other side of the clock than it was.

**Test.** The script exited 1 without the fix.

**Cost.** None.

Script in CI: stuck/clock-that-was-ahead-drops-an-intermediate
