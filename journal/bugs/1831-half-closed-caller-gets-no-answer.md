# 1831. A caller that half-closed got no answer, though its commit was mostly saved

Status: fixed
Found by: a public report about HTTP, tried here

**How it showed.** None of 20 commits from a caller like `nc -N` was answered, and 13 to 20 were saved.

**Cause.** The HTTP library takes the end of input for a caller that has gone, unless it is told otherwise.

**Fix.** It is told otherwise. It then no longer looks at a socket while it waits for an answer, so the connection does that itself: it ends at a reset, and at a half-close if connections are short (bug 1878).

**Test.** `test_a_caller_that_shuts_its_sending_side_is_answered`, `test_a_quiet_feed_ends_when_its_connection_is_reset`, and promise/half-closed-caller-gets-no-answer.

**Cost.** A feed learns that its caller has closed from its next lines, which takes a feed of groups a few seconds. A quiet plain feed learns it from a keep-alive, after a minute or two.
