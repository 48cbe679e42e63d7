# 401. After a spare certificate had expired, long calls were cut

Status: fixed
Found by: the tester of the last fixes

**How it showed.** A slow `dump` that began 3 s after the expiry failed with "connection reset".

**Cause.** The fix of 364 caused it. It ends a connection after a quarter of the time since any certificate of its chain expired.

**Fix.** That now holds only if the chain no longer passes this side's own authorities. The connections that are open at the expiry still end, once.

**Test.** `a_spare_certificate_that_has_expired_ends_no_later_connection` failed without the fix. The tester's dump came whole, and the scripts of 348 and 364 still hold.

**Cost.** One more check of the chain for each handshake, while it has such a certificate. A client that needed what the node took for a spare was left out: see 476.
