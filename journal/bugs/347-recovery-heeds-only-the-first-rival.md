# 347. `force-recover` heeded only the first of two rivals

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** In the simulation, an old disk had led among former members. Both true members called it, and one then died. A recovery was
accepted on the old disk, though the other answered with commits that it lacked.

**Cause.** The check took the first peer with such commits, and only then asked whether that one answers.

**Fix.** It takes the first that answers.

**Test.** `old_logs::a_recovery_heeds_a_rival_that_answers_though_another_has_gone`: without the fix the recovery was accepted. There is no script.

**What failed.** Nothing was tried before this.

**Cost.** None.
