# 263. A guarded gRPC service at one address fails every request

Status: open
Found by: the tester of the clients' later fixes

**How it showed.** The first address answered `UNAUTHENTICATED`, and 10 of 10 `put`s failed though the second was well. A Python client's first commit
raised `Denied`.

**Cause.** The fix of 222 passes over `UNIMPLEMENTED` alone.

**What failed.** No fix was tried. Left to try: count any failure of `Locate` as down while other addresses are unheard.

Known issue: if one of a client's addresses has passed to another gRPC service that demands a token, requests can fail with that service's error. Drop the address.

Expected to fail: stuck/guarded-service-ends-a-search
