# 1701. Settling an unknown `transact` overwrote a confirmed write

Status: fixed
Found by: the tester of the clients

**How it showed.** A transaction's commit was lost on its way. Another caller changed the key. The program sent its `run` again under the error's identity, as the manual says, and that removed the other's value.

**Cause.** The reads' conditions were added to a copy inside the client, so the caller's own commit had none.

**Fix.** In Python and TypeScript each read becomes one of the run's first conditions, and the client adds nothing. `Unknown` from `transact` carries that `commit`.
Two more ways to the same loss were closed. A body that raised is checked by a commit of only conditions, and if that was unknown, settling it sent the body's first half. It can apply nothing, so it is now *refused*. In Rust the body gives the commit, so one with an identity of its own is invalid.

**Test.** `test_retries.py`'s `test_an_unknown_transaction_is_settled_with_its_guards` and the one after it, for both Python clients, and the transactions of `client.test.js`. The script holds.

**Cost.** A Rust `transact` whose commit has an identity now fails. A run that has read cannot be sent as a letter.
