# 1837. Two dumps of one root differed if the group had a timer

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Two dumps with `--no-ages` named one root, and their `expire_after` differed.

**Cause.** A timer's time was counted at the dump.

**Fix.** With `--no-ages` it is counted from the clock of the root's own batch, by `--addr`, `--dir` and `--from`. The request has a new field, which a node of 0.6.0 ignores.

**Test.** `test_dumps_with_no_ages_have_the_timers_as_they_were_at_their_root`, and promise/dumps-of-one-root-differ-with-timers.

**Cost.** A load of such a dump gives each timer back the time since that root, so it can bring back a key that has expired since. The recipes do not use that flag.
