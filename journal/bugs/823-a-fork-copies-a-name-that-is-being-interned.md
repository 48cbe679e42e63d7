# 823. A forked child hung on a name that its parent was interning

Status: fixed
Found by: CI, on a loaded machine

**How it showed.** A child got the answer to its first commit, and then waited for ever while it made the receipt.

**Cause.** PyO3's `intern!` takes a lock and then waits for the interpreter, the first time that each name is used. Another thread can fork meanwhile.

**Fix.** The binding has its own macro, which keeps the interpreter throughout.

**Test.** `test_a_fork_while_the_first_receipt_is_made_copies_no_lock_held` forces it, as root, and fails with PyO3's macro. `test_children_may_use_or_close_an_inherited_client_while_their_parent_does` meets it only by chance. With 40 shortened copies of that program on 16 cores,
4 of about 1,170 runs hung before the fix, and none of 1,300 after.

**What is left.** `parking_lot` has one table of locks for the process, which a fork could also copy held. That was not seen.
