# 1247. A request's body gets no end when its connection drops

Status: fixed
Found by: the tester of bug 198's fix, by reading

**How it showed.** It did not, on a running node. The readers of commit streams, links and fetches end with their responses. One that outlived its response would have waited for ever.

**Cause.** The connection runs each body's pump (`net/inflow.rs`), and dropped them without telling the bodies.

**Fix.** A pump that is dropped ends its body with an error. That is not `CANCEL`, which tonic takes for a request's proper end.

**Test.** `a_body_fails_once_its_connection_is_gone` failed before.

**Cost.** One lock for each call. It was not timed.
