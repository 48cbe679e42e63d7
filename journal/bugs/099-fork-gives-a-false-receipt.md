# 99. Python gave a receipt for a commit that was never applied

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** With grpcio 1.66 to 1.78 and forked workers, a commit got `Receipt(seq=1, root=b'')`.

**Cause.** As the finder inferred: a child's new client took its parent's connection from gRPC's global pool, and the parent read the answer to the
child's `Locate` as its receipt. Nothing checked it.

**Fix.** The package needs a grpcio of 1.86 or later, and each channel has a pool of its own. A receipt with no whole root, or an answer that does not fit its read,
is tried again on a new connection.

**Test.** `test_a_reply_that_is_no_receipt_saves_nothing_and_is_tried_again` failed without the fix. `lose/fork-gives-a-false-receipt` exited 0 in
three runs with grpcio 1.80.1, and in five of six with 1.86.1, which is the newest. The other hung after a fork, with no wrong answer: see 156.

**Cost.** grpcio before 1.86 is no longer allowed: with 1.80.1, 4 of 8 runs of the scripts of 100 hung or gave no verdict.
