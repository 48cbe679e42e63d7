# 503. `verify` can call a sound replica damaged after its upgrade

Status: fixed
Found by: the tester of the closing fixes

**How it showed.** A replica of 0.2.0 had a gap in its history behind a reader's pin. For about 20 ms of its first open, `verify` named that gap as a lost segment. If the node was killed
just then, it went on doing so. The fixes of 468 and 499 caused it.

**Cause.** The open makes the ballast, which says that this release has written there, before it marks the gap.

**Fix.** The manifest's version says whether gaps are marked, and no file's presence does. The upgrade marks the gap before it publishes its manifest.

**Test.** `upgrade::interrupted::a_gap_that_a_release_left_for_a_pin_is_no_damage_at_any_step_of_the_upgrade` verifies a store of 0.2.0 before each changing call of its first open.
`wrong/verify-during-a-replicas-first-open` now runs the real 0.2.0. It showed the fault before the fix and holds after it, also with `crash`.

**Cost.** Format 2 does not say which release wrote it. So a segment that a store of 0.3.0 lost behind a pin was excused too.

**Stores of 0.3.0.** Only that release made `runs`, so where that file is, an unmarked gap is now a lost segment. The upgrade removes the file only after its manifest.
`the_same_gap_is_a_lost_segment_in_a_store_of_a_release_that_marked_its_gaps` fails without that. Some replicas of 0.3.0 have no `runs`, and are still excused, with a warning. To refuse every such gap would bring this bug back.
