# 295. After a slow open, keys expired before their rule could be removed

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** In the simulator, an open took 5 s, and a rule was removed half a second after it. The keys were already gone. The manual tells one who restores to look
at old keys to remove the rule first, and `retention remove --dir` must open the store to do so. It was not tried on the real programs.

**Cause.** Retention waits a second after an open, and counted that from the open's start.

**Fix.** It counts from the first tick, which is the open's last step.

**Test.** `rules::a_rule_can_be_removed_before_it_runs_however_long_the_open_took` found no key without the fix.

**Cost.** Retention starts later by the length of the open.
