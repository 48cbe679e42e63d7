# 1119. `Unknown.identity` is told Conflict though its letter has arrived (1052 by another way in)

Status: open
Found by: the tester of the fixes of identities

**Promise.** guarantees.md: conflict means "Nothing was applied". clients.md: after a restore "an unsaved commit with letters is unknown".
**Trigger.** A commit with `add` and a letter is saved under a bare identity; the letter arrives. The sender is restored to a state in which the `add` fails. The repeat is Unknown. Asked with that error's identity, it is Conflict.
**Seen.** Every run, see results; `control` (`identity()`) stays Unknown.
**Cause.** `outcome.rs::proven`: `Err(Conflict(_)) if id.may_have_posted && id.born.is_none()`. `Unknown.identity` has the new `born` and `revived` 0, so `may_have_posted` is set and ignored. `Invalid` is not doubted either (by reading).

Expected to fail: wrong/conflict-hides-a-restored-groups-letter
