# 721. A retry gets another commit's root

Status: fixed
Found by: a tester's model check of groups under moves

**How it shows.** Two partitions each save a commit at one `seq`, and one's group moves to the other. Retried together under one client name, both get the same root.
A script that gave each group a name of its own did not show it.

**Cause.** `add_receipt` joined a stream's receipts that had the same `root_seq`, under the first one's root. Receipts that were handed over are of other stores.

**Fix.** It compares the roots too.

Test: wrong/retry-gets-another-commits-root
