# 1373. `certs` makes a certificate that no handshake passes, for a name with a final dot

Status: fixed
Found by: a review of 0.5.0

**Promise.** security.md: `certs --hosts` takes every name that nodes are dialed by.

**Cause.** It copied the name as it was. A handshake drops the dot, and matches no certificate that has one.

**Fix.** The dot is left out, so the certificate serves both spellings.

**Test.** `a_name_is_certified_without_its_final_dot`.

**Cost.** None.
