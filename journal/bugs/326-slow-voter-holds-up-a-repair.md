# 326. A damaged copy was not repaired beside a slow voter

Status: fixed
Found by: the tester of the core

**How it showed.** One disk took 500 ms a sync under a steady load. A damaged table on another node stayed so until the load paused.

**Cause.** A repair needed both other voters to be caught up, and one only kept pace.

**Fix.** Once the damage has waited 5 s, keeping pace is enough. The repair still begins only when a quorum holds the whole log without that node.

**Test.** `progress::a_repair_goes_ahead_beside_a_voter_that_keeps_pace_a_second_behind`: without the fix no repair came. The reproduction holds.

**What failed.** Counting a slow voter at once. `losses::a_repair_drops_nothing_that_only_the_leader_also_holds` rightly refused that: a voter whose
entries have just stopped arriving looks slow too, and commits stopped for a second.

**Cost.** Commits wait for the slow disk during such a repair.
