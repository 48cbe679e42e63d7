# 224. The retry of a commit that was saved milliseconds ago was answered *unknown*

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** Beside 20,000 silent clients, 790 of a live client's last 1,000 receipts were gone. The first fix of bug 89
caused it, and no release had it.

**Cause.** That fix gave each client an equal share, however recent its receipts were.

**Fix.** The oldest receipts go first, and each client keeps its last.

**Test.** `catalog::clients::tests::silent_clients_do_not_push_out_a_busy_ones_latest_receipts` failed without the fix. The tester's script holds.

**Cost.** None measured.
