# 86. Retention was starved by changes of rules, and late under many rules

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** With another rule set every 0.8 s, most shards kept their keys. With 100 rules of 5 s, keys were there after 45
s.

**Cause.** Any change, and any `compact`, started every pass again at shard 0. All rules shared 256 visits a tick.

**Fix.** A rule that has not changed keeps its passes, and a commit is refused only behind a change of a rule that it carries out.
A slice is bounded by time: 10 ms a tick, or 80 ms while no caller commits.

**Test.** `rules::changes_of_other_rules_do_not_hold_a_rule_up` and
`rules::the_most_rules_there_can_be_are_all_carried_out_on_time` failed on the old code. Both reproductions hold: with 100 rules
the keys were gone at 9 s.

**What failed.** The time that a store was idle before its machine lost power is still lost, and [no fix is possible](../testing/limits.md#idle-time-before-a-machine-goes-down). An idle store must write nothing, so its disk is the same
whether the power failed after ten seconds or ten days. After the reboot only the wall clock differs, and the first case with a clock that is ten days ahead looks just like the second.
A wrong clock must never hasten a deletion, so both count as ten seconds. A replica could ask a peer that stayed up, which would not help a lone node; that was not built.

**Cost.** Retention may use most of a core on a store that no caller commits to.

Known issue: if a machine goes down while its store is idle, keys expire later by the time since the store last wrote. They are never early. Any commit now and then avoids it.

Expected to fail: testing/sim/tests/store/rules.rs::the_time_that_a_store_was_idle_counts_after_a_power_loss
