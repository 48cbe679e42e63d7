# 1146. A group's retention rules have no limit

Status: fixed
Found by: the tester of the guards

**How it showed.** One group took 6,000 rules with 1.8 MB of patterns, against P213. Each costs its leader about 1 KiB.

**Cause.** A group's rules are ordinary keys, and nothing counted them.

**Fix.** The store keeps a tally among the group's own keys, in the commit that changes a rule, and refuses a commit that passes either limit. The tally moves with the group.

**Not chosen.** Counting before the commit is queued: those in flight would pass together. One limit for all groups of a partition: one tenant could use up the others' rules, a move could break it, and pools with a rule for each of 10,000 groups work today.

**Test.** `a_groups_rules_stay_within_their_limit_through_a_move`.

**Cost.** Two reads for each change of a rule, which counts as three of a commit's operations. Rules that 0.4.0 set are not counted.
