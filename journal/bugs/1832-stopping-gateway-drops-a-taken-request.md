# 1832. A stopping gateway dropped a request that it had taken

Status: fixed
Found by: a public report about its HTTP library, tried here

**How it showed.** A commit waited 24 s for its partition, and the gateway got SIGTERM. The connection closed after 21 s with no answer.

**Cause.** It waited for 20 s, whatever `--timeout` was.

**Fix.** It waits for `--timeout` and 4 s more. Each request that is then left is answered *unknown*.

**Test.** `test_a_stopping_gateway_answers_even_what_it_cannot_wait_for`, and promise/stopping-gateway-drops-a-taken-request.

**Cost.** A stop can take `--timeout` and 8 s. The chart's 60 s cover that.
