# 431. `--recreate` dropped the commits of a survivor whose `member` file was damaged

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A recreation from a backup at seq 50 exited 0 beside a survivor at 70, one bit of whose `member` file was
flipped.

**Cause.** That of 433, which is the same bug, found at the same time.

**Fix.** That of 433. Bug 444 corrected its advice.

**Test.** That of 433. The tester's script exits 0.

**Cost.** That of 433.
