# 1798. The Go example took a balancer's 502 for a saved commit, and both examples crashed

Status: fixed
Found by: the tester of the clients

**How it showed.** A balancer answered one POST with 502 and JSON of its own. Neither message was saved.

**Cause.** Go's took any answer with no `error` for a receipt, and Java's read that field unchecked. The manual said only to go by `error`.

**Fix.** A commit is saved only with status 200 and a `root`, and has failed only with one of the gateway's three final errors, or a 403. All else is tried again. The manual says so.

**Test.** stuck/chat-examples-crash-on-a-balancers-error.

**Cost.** None.
