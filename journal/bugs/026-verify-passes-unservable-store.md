# 26. `verify` exited 0 on a store that a node could not serve

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With the last saved commit damaged after a crash, or a spare segment shortened beside a live node, `verify` found nothing.

**Cause.** It checked only what lay before the root that observers show.

**Fix.** `audit/tail.rs` checks the segments from the newest manifest's to the last spare, and, where a crash hides commits, their records
and parts. The summary still gives only a returned root.

**Test.** `audit::damage_to_a_commit_that_a_crash_has_hidden_is_named` and `audit::damage_to_the_spare_segments_of_a_live_node_is_named` in the
simulator's `observer` suite. Both fail without the check. `wrong/verify-passes-unservable-store` holds.

**Cost.** A few more reads in `verify`. Not measured.
