# 579. A store that could not show its descent was said to have parted

Status: fixed
Found by: a tester

**How it showed.** A sound partition was upgraded, and purged before its next backup. `cluster restore` said that two copies had parted, and to stop the wrong one.

**Cause.** `Lineage::Unknown` and `Lineage::Parted` left the same note in the place.

**Fix.** The first now leaves `leases/doubt-N`, and every refusal says that history no longer reaches the last backup. The refusal itself stays: see [582](582-sound-store-must-take-its-place-over.md).

**Test.** `a_store_that_cannot_show_its_descent_is_not_said_to_have_parted`. Script: wrong/unknown-descent-is-called-a-fork. Both fail without the fix.
