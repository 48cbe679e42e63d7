# 450. An expired spare in `ca.pem` cuts the calls of a side that does not list its own issuer

Status: open
Found by: the tester of the last fixes

**How it showed.** The clients' certificates came from an authority that only the nodes listed. Once an unused intermediate in the clients' `ca.pem` had expired, each new
connection ended after a quarter of the time since, and a dump failed with "this side's certificate has expired". The fix for 447 caused it.

**Cause.** If a side's own chain does not pass its own `ca.pem`, `tls/trusted.rs` takes every expired intermediate there for a needed one.

**What failed.** No fix was tried: it was found after the code was frozen. That of 447 stays, since without it a connection outlives an intermediate that it needs. Left to try: count a listed
intermediate only if it issued the top of the own chain.

Known issue: If a client's `ca.pem` lacks the authority of its own certificate, and lists an unused intermediate that has lately expired, its long calls are cut. Take that intermediate out.

Expected to fail: stuck/spare-in-ca-cuts-later-calls (race)
