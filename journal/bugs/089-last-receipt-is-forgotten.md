# 89. A quiet client's only receipt was forgotten after 21 s of other traffic

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** After 525,000 commits of two other clients, the retry of a third's only commit was answered *unknown*.

**Cause.** Receipts were shed from the longest silent clients first.

**Fix.** The oldest receipts go first, and each client keeps its last. Equal shares were tried first, and caused bug 224.

**Test.** `catalog::clients::tests::busy_clients_do_not_push_out_a_quiet_ones_receipt`. On the old code the receipt was gone.
`promise/last-receipt-is-forgotten` holds.

**What failed.** A store from 0.1.0 that had dropped a name still answers *unknown* to each new name that sends no `since`, as 0.1.0 itself did. No fix is possible.
Take two such stores with the same commits, where one was saved under the name `x` in the first and under `y` in the second, and 0.1.0 then dropped that name. It kept one
flag and nothing of the name, and roots do not cover identities, so once history has expired the two hold the same. A commit under `x` is then a retry in the first,
and must not run. So it cannot run in the second. Waiting does not help, since a retry may come at any time. The clients cannot add `since` to a caller's identity, since an
earlier process may have sent it.

**Cost.** None measured.

**Weighed again, on paper.** `identity()` could add `since`, or a current `born` could count as proof that 0.1.0 never saw the commit. But a program that lost its record makes the same identity anew,
and its forgotten commit would then apply twice. Neither was built.

**Built, and taken out.** A current `born` counted as that proof. On a store to which 0.1.0 had been sent 140,000 names, a new name was then saved.
So was the first name's `add`, under an identity that was made anew, and its counter went from 1 to 2.

Known issue: a store in which 0.1.0 had seen more than 131,072 client names answers *unknown* to every new name that sends no `since`. Send `since`, as both clients do for the identities that they make.

Expected to fail: crates/tree/src/catalog/clients.rs::a_new_name_is_known_to_be_new_after_format_1_has_dropped_one
