# 1002. A pool restored with no catalogue is "healthy", and serves no group

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A pool was restored with no `catalogue` in its topology. The command exited with 0, and every read timed out.

**Cause.** Only a catalogue reconciles, and nothing asked for one.

**Fix.** The restore refuses that topology before it changes anything.

**Test.** Script in CI: stuck/restore-without-a-catalogue-serves-no-group

**Cost.** None.
