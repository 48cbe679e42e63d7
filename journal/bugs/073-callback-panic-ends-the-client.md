# 73. One panic in a callback ended a Rust client and its clones

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Every later request failed with "the client's runtime has stopped".

**Cause.** Callbacks ran on the lane's task, and the panic ended it.

**Fix.** Each callback runs under `catch_unwind`.

**Test.** `a_callback_that_panics_fails_no_other_request` got that error without the fix.

**Cost.** None known; not measured.
