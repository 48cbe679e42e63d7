# 1097. `status` waits for a frozen disk

Status: fixed
Found by: `a_node_answers_while_its_helper_waits_for_a_frozen_disk`, on a starved machine

**How it showed.** That test failed in 3 of 20 suites, which was put down to slowness. But in one of 271 freezes under load, `status` failed six times in a row. The only threads that waited for the disk were a checkpoint's.

**Cause.** The store's figures were read under the planner's lock. By reading, the planner was waiting for a shard's lock, which the checkpoint held while it cut that log. The planner also asks the disk for its space, and draws on the reserve.

**Fix.** The figures have a lock of their own.

**Test.** `its_figures_can_be_had_during_any_call_to_the_disk`. With the fix, `status` answered at the first try in all of 1,220 freezes.

**Cost.** None measured.
