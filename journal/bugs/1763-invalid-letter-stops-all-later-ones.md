# 1763. A letter that was invalid at its receiver stopped all later ones

Status: fixed
Found by: the tester of timers and holds

**How it showed.** A letter appended to an imported conversation, copied that number to an inbox, and appended there. Neither it nor any later letter came, and the sender could not be dumped.

**Cause.** The store gave blanks two passes, and called the commit invalid if its numbers then still changed. Couriers set aside only conflicts.

**Fix.** A delivery that its store calls invalid, for whatever reason, is set aside under `undelivered/`. The receiver's node decides that, so couriers of 0.6.0 do it too. And the store takes up to five passes, so this letter applies.
The design review would have made all such verdicts conflicts. That changes what callers are told, and was not needed once letters and idempotency keys both handle *invalid*. Passes have a bound since each costs the whole commit, in the serial stage.

**Test.** `rounds::a_letter_that_is_invalid_at_its_receiver_is_set_aside`. The script holds.

**Cost.** None for a commit that settles in two passes.
