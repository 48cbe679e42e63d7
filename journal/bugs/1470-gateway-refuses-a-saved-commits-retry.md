# 1470. The gateway called the retry of a saved commit `refused`

Status: fixed
Found by: the tester of the gateway, before any release had it

**How it showed.** A commit with an `id` was saved and sent again. The gateway turned the retry away itself, for too many connections, a stalled body or a node that was down, and said `refused`. Sent anew, it applied twice, in 6 runs of 6.

**Cause.** The gateway made its own refusals `unknown` only for the header `Idempotency-Key`. An `id` is in the body, which it had not read.

**Fix.** It says `refused` only of a request that it has seen whole, and that has no `id`. A body that finds no room is read on for a second through a scanner that keeps nothing, so an ordinary request in an overload still gets 429.

**Test.** In `python/tests/test_gateway.py`, the tests of slow callers, of too many connections and of an outage each failed before the fix.

**Cost.** The scanner had already counted a request's parts. It now also notes three bytes of each outer string.
