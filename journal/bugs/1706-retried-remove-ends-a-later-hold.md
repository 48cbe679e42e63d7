# 1706. A retried `legal-hold remove` ended a later hold

Status: fixed
Found by: the tester of timers and holds

**How it showed.** The reply to a `remove` was lost. Another operator set the hold again, and a user deleted a message. The first command then removed that hold too, with the message, and exited with 0.

**Cause.** The tenure refused the retry as moved, but the client fetched the new tenure and sent it again.

**Fix.** Each try lists the holds under the tenure that it then sends, and removes only the hold whose `seq` the first try found. A `set` that may have been saved is not sent under a later tenure: it succeeds if the hold is there, and otherwise fails and says why. A node answers *moved* to a change that another has overtaken, so that holds can still be set side by side. [Holds that users cannot tell](../groups/holds-that-users-cannot-tell.md) says why no field was added.

**Test.** Two in `crates/client/src/groups/legal/change.rs`, and `holds_of_one_range_can_be_set_side_by_side` in `crates/cli/tests/cli/groups/legal.rs`. The script shows it on the real programs.

**Cost.** Rust's `remove_legal_hold` now gives the hold, and makes one more call. A `set` that meets both a lost answer and a new tenure must be run again. A leader of 0.6.0 does not say *moved* to an overtaken one, so that counts as a lost answer.
