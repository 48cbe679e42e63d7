# 1812. A restored group is emptied again by the rule that emptied it

Status: fixed
Found by: a trial as a new user

**How it showed.** A rule of `3s` in place of `30d` emptied a group. The recipe exited 0, and the messages went again within seconds.

**Cause.** A dump had no rules, `erase` keeps them, and `load` keeps ages.

**Fix.** A group's dump names, in its first line, the rules that held: its own and the pool's, from a cluster, a directory or a backup. A load into the same group saves its keys, and then fails if a rule now deletes any of them sooner, unless it has `--accept-new-rules`.

**Also weighed.** Refusing only keys that are past the rule already. That misses a key of ten minutes under a new rule of thirty. Comparing for every load would refuse an ordinary copy into a group with other rules.

**Test.** `a_group_is_not_loaded_back_under_a_rule_that_has_come_since`, for each source and both kinds of rule.

**Cost.** The `load` of 0.6.0 refuses the new first line. A dump of a cluster's group with rules makes one more call. Dumps that 0.6.0 made are not checked.
