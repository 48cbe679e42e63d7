# 1838. One hold stalled the pool's rule for its whole range

Status: fixed
Found by: the tester of timers and holds

**How it showed.** With one user held, over 22,000 of 30,000 typing marks were left a minute after their 3 s.

**Cause.** A pattern for all groups would reach the held one. So the rule went group by group, and read a page of every shard for each.

**Fix.** It searches each shard in order for keys that are due, with the search that ordinary rules use. It expires the lane of each that it meets, and jumps over a group that it must spare. A range with a seal that may thaw takes the same path. [Holds that users cannot tell](../groups/holds-that-users-cannot-tell.md) has the options.

**Test.** `the_pools_rule_costs_a_held_groups_neighbours_only_what_they_have_due` in `testing/groups-sim/tests/storms/legal.rs`. In the script, on a debug build, the marks were gone after 7 s, and after 4 s with no hold.

**Cost.** Feeds of that range show an `expire` for each lane. The first pass, and the one after a hold is removed, read all of the range's keys that are old enough.
