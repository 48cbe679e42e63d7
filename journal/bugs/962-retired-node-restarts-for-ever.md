# 962. Retired node restarts for ever

Status: fixed
Found by: the tester of stated limits

**How it showed.** A retired node exited with 1 at every start, so the shipped unit would restart it for ever.

**Cause.** It had no exit status of its own.

**Fix.** A retired, superseded or outgrown node exits with 78, which the unit exempts.

**Test.** The fleet tests that call `left_over_with`.

**Cost.** An operator's own unit needs `RestartPreventExitStatus=78`.
