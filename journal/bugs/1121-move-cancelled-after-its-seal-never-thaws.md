# 1121. A move that is cancelled after its seal leaves its groups unserved

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** `testing/tenants` ended with a range that nobody served. Its move had been cancelled after the seal.

**Cause.** The fix of 1070 gave a seal one more fate. A wildcard arm took that for decided, so the source never asked again.

**Fix.** That fate waits, and the match names every other.

**Test.** Script in CI: stuck/move-cancelled-after-its-seal-never-thaws

**Cost.** None.
