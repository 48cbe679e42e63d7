# 1949. With TLS, keyed commits failed for good after a quiet half minute

Status: fixed
Found by: the tester of the network path, in unreleased code

**How it showed.** A gateway sent nothing to a partition for 35 s. Every keyed commit to it was then 504, with no fault.

**Cause.** The fix of 1943 refuses such a commit, and closes its connection. The task that was to close it listened to the caller as it was before TLS's handshake, which replaces that. So the client tried the same connection for ever. The fix's test had no TLS.

**Fix.** The connection listens where it is served, which has only the final caller.

**Test.** `a_connection_that_has_gone_unpinged_carries_no_keyed_commit` runs with TLS and without. The script `stuck/keyed-commits-stall-for-good-after-a-quiet-spell-under-tls`.
