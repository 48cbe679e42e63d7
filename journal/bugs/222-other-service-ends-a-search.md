# 222. Another gRPC service at one address failed every request

Status: fixed
Found by: the tester of the clients

**How it showed.** The tester saw it by reading: an answer of `UNIMPLEMENTED` ended the search in both clients, though other addresses were well.

**Cause.** Any lasting error from one address was final.

**Fix.** It counts as down, unless it is the only address known.

**Test.** `another_service_among_the_addresses_is_passed_over` and its Python twin failed without the fix.

**Cost.** None known; not measured.
