# 307. `certs` signed with a key that was not the authority's

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** With another authority's `ca.key` beside `ca.pem`, it replaced the certificates and exited 0.

**Cause.** The two files were never compared.

**Fix.** It fails, before it writes anything, unless the key is that of the first certificate in `ca.pem`.

**Test.** `certs::another_authority_s_key_signs_nothing`. Without the fix the command succeeded.

**Cost.** None.
