# 263. A guarded gRPC service at one address failed every request

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** The first address answered `UNAUTHENTICATED`, and 10 of 10 `put`s failed though the second was well. A Python client's first commit
raised `Denied`.

**Cause.** The fix of 222 passed over `UNIMPLEMENTED` alone.

**Fix.** In both clients, any lasting error of `Locate` counts as no answer, until every given address and known member has given one.

**Test.** `another_service_among_the_addresses_is_passed_over` and its Python twin now try three codes, and failed without the fix.
`a_denial_at_every_address_is_an_error_at_once` guards the other side. `stuck/guarded-service-ends-a-search` exits 0.

**Cost.** A certificate with no role runs out of time, and is not denied at once, while one of the addresses is down.
