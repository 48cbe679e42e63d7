# 308. Python dropped a working certificate for one with an RSA-PSS key

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** After such a renewal, its commit ended as `Unknown`.

**Cause.** The fix of 221 listed the kinds of key that gRPC cannot use, and missed some.

**Fix.** It lists those that gRPC can use: RSA, P-256 and P-384.

**Test.** `test_a_key_that_grpc_cannot_use_is_refused` raised nothing for RSA-PSS without the fix. OpenSSL's keys of the three kinds are taken, in
both of their formats.

**Cost.** None known.
