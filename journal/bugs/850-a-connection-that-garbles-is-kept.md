# 850. A client kept a connection on which every commit ended with no status

Status: fixed
Found by: a test of 0.3.0 that had been deleted, once it was restored

**How it showed.** A gRPC proxy ended each commit stream of one connection as `UNKNOWN`, and still passed `Locate` on. A new connection would have worked.
The commit was sent on the old one for 30 s, and ended as *unknown*. Nothing was lost. It was seen only through that proxy.

**Cause.** The Python client of 0.3.0 dialled again after such a status (bug 100). The Rust client, which is now its core, never did.

**Fix.** No node gives `UNKNOWN`, so a commit or a read that gets it gives later calls a new connection. Calls that are under way end on the old one.

**Test.** `test_a_connection_that_garbles_is_replaced` and `test_a_connection_that_was_given_up_stays_open_for_its_calls` fail without the fix.

**Cost.** None without that status.
