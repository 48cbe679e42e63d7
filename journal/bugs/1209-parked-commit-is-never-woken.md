# 1209. A change of a group's rule can wait for ever on a quiet store

Status: fixed
Found by: the storms of a pool

**How it showed.** Seed 8 never ended, once the fix of 1195 had changed its order of events. A commit that set a rule stayed parked.

**Cause.** A commit that meets a cold read is parked, and the end of its errand brings the next round. The tally of 1146 is not among the keys that an errand reads. With all others cached there was no errand,
so only another commit could wake it.

**Fix.** A commit that is parked with no errand, and behind no other, asks for that round itself.

**Wrong guesses.** The mover, since the seed passed without its change. A loop of skips.

**Test.** `rules::a_groups_rule_changes_on_a_quiet_store_when_only_its_tally_is_cold` forces the order, and fails without it. So does seed 8 of the storm.

**Cost.** The order stage may wait for that one read.
