# 1729. A gateway whose own certificate was denied called a saved keyed commit invalid

Status: fixed
Found by: the tester of the clients

**How it showed.** The retry of a saved commit reached a gateway whose certificate had the role `read`, and got 400.

**Cause.** The client calls a denied commit that it never sent invalid, unless it has the caller's identity. It did not know that a keyed one may be a retry too.

**Fix.** `commit_keyed` looks at what stopped the try. A denial is *unknown*, and so is a partition's rejection of the client.

**Test.** The script. Script in CI: wrong/denied-gateway-calls-a-saved-commit-invalid

**Cost.** None.
