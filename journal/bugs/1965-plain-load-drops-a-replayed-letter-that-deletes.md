# 1965. After a restore, a plain load makes a replayed letter vanish that it did not bring back

Status: open
Found by: the tester of the last fixes to `load`

**How it shows.** A keyed commit's letter deletes a message, and both groups are restored to before it. A plain `load` of the receiver's whole later dump deletes nothing. The replay is saved anew, its letter is dropped, and the message stays.
With `old`, the letter adds a message, and the dump is of another lane and made by 0.6.0, so it lacks `partial`. That message is lost.

**Cause.** The rest of 1953. `bring_back` in the groups' `once/take_back.rs` brings back every stub, though a load that only adds cannot bring back a letter's deletes.

**Fix.** None was tried. This, 1956 and 1966 have one root: a stub does not say what its letter wrote, so a load guesses whether that is back. Refusing the replay, or calling it *unknown*, would need no guess.

**Test.** `lose/plain-load-drops-a-replayed-letter-that-deletes`, which is expected to fail.
