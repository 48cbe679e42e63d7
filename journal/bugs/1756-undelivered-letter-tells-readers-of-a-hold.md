# 1756. An undelivered letter told a group's readers of its hold

Status: fixed
Found by: the tester of timers and holds

**How it showed.** A letter with a range delete was set aside under `undelivered/`, with words that named the hold. Its message never reached its lane.

**Cause.** A hold refused every range delete, and said why to anyone.

**Fix.** Range deletes and expiries preserve, so the letter applies. One that ends too much is a conflict that does not name the hold. See [Holds that users cannot tell](../groups/holds-that-users-cannot-tell.md).

**Test.** `letters_and_loads_preserve` in `crates/cli/tests/cli/groups/legal.rs`, and `the_largest_values_are_preserved_whole_and_their_timers_take_turns` in `testing/groups-sim/tests/storms/legal.rs`. The script now puts a key in the group first, for bug 1811.

**Cost.** See that entry. A writer who knows the manual can still infer a hold from that conflict, with over 32 MiB to delete.
