# 344. `certs` no longer renewed if `ca.pem` began with a byte order mark

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** It failed with a parsing error, and wrote nothing. The fix of 307 caused it.

**Cause.** The parser that it added wants the header at the start of a line.

**Fix.** It starts at the header.

**Test.** `certs::an_authority_with_a_byte_order_mark_still_renews` failed without the fix.

**Cost.** None.
