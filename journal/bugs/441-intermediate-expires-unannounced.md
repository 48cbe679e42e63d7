# 441. Nothing warned that an intermediate was about to expire

Status: fixed
Found by: the tester of the clients and TLS

**How it showed.** `shardroot_certificate_expiry_seconds` gave 365 days, and 13 s later no client could connect. The error spoke of an unknown issuer.

**Cause.** The metric had only the date of the node's own certificate. The fix of 416 made an intermediate in `ca.pem` end too, with no line in the log.

**Fix.** The metric has the next date of the node's certificate and of any intermediate, presented or listed. A date that has passed stays while the node's own chain fails. The log says when a listed one is left out.

**Test.** `the_expiry_is_that_of_the_first_intermediate_above_the_certificate` fails when only the node's own date counts, and so does `stuck/intermediate-expires-unannounced`, which reads the metric.

**Cost.** An intermediate that nobody needs any more raises the alert for its last 14 days, unless it is removed. Each scrape verifies one chain.
