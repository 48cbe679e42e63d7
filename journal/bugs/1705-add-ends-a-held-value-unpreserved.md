# 1705. A user could destroy a held value with `add`

Status: fixed
Found by: the tester of timers and holds

**How it showed.** A held message was a phone number. A writer changed it with `add` and deleted it, and the export had only "0".

**Cause.** Every key that only `add`s wrote was exempt, whatever had written its old value.

**Fix.** An `add` leaves a key on the shelf that has its own version. The next `add` preserves nothing only if the counter still has that version. A letter's `add` takes the same path. [Holds that users cannot tell](../groups/holds-that-users-cannot-tell.md) has the options.

**Test.** `an_add_preserves_any_value_that_adds_did_not_write_under_the_hold` in `testing/groups-sim/tests/storms/legal.rs`.

**Cost.** Under a hold, one more read and one more put for each `add`, and about 60 bytes for each counter. Until a partition's leader is upgraded, it still has the bug.
