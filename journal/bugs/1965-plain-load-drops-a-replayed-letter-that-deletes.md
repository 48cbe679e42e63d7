# 1965. After a restore, a plain load makes a replayed letter vanish that it did not bring back

Status: fixed
Found by: the tester of the last fixes to `load`

**How it showed.** A keyed commit's letter deletes a message, and both groups are restored to before it. A plain `load` of the receiver's whole later dump deletes nothing. The replay is saved anew, its letter is dropped, and the message stays.
With `old`, the letter adds a message, and the dump is of another lane and made by 0.6.0, so it lacks `partial`. That message is lost.

**Cause.** The rest of 1953. `bring_back` in the groups' `once/take_back.rs` brings back every stub, though a load that only adds cannot bring back a letter's deletes.

**Fix.** That of [1956](1956-load-of-part-of-a-group-counts-all-its-letters.md). The key's version shows that the load has left it, so the delete applies. The record of the old dump's load shows that it wrote nothing in the letter's lane.

**Test.** `reloads::no_load_makes_a_replayed_letter_vanish_or_apply_twice`. Script in CI: lose/plain-load-drops-a-replayed-letter-that-deletes, also with `old`.
