# 221. Python dropped a working certificate for one with an Ed25519 key

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** After a renewal that changed the kind of key, every call failed.

**Cause.** A new set was tried with OpenSSL, which takes kinds of key that gRPC's own library cannot sign with.

**Fix.** Ed25519, Ed448 and P-521 keys are refused: with `ValueError` at the start, and by keeping the last set later.

**Test.** `test_a_key_that_grpc_cannot_use_is_refused` raised nothing without the fix. The finder's script exits 0.

**Cost.** None known.
