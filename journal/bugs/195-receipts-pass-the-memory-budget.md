# 195. A full table of receipts passes a small memory budget

Status: open
Found by: the tester of the core

**How it showed.** A node of one key on `--memory 64MiB` took 327 to 337 MiB, where 192 are promised.

**Cause.** As the finder read it, with no profile: the table's bounds do not follow the budget, no account is charged for it, and the ledger, the
published catalog and each of the node's observers hold a copy.

**Fix.** None. It was found late, and no fix was tried. The finder proposes to leave it unread in observers, to share its chunks, and to charge the
rest.

**Test.** `promise/receipts-pass-the-memory-budget` exits 1.

**Cost.** None.

Known issue: hundreds of thousands of commits with your own identities and no `settled_below` can take a node some 140 MiB past its memory bound. Send `settled_below` and `since`, let the client make the identities, or leave that much room.

Expected to fail: promise/receipts-pass-the-memory-budget
