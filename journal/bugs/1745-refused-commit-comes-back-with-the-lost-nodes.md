# 1745. A refused commit came back with the lost nodes

Status: fixed
Found by: the tester of regions

**How it showed.** Two nodes saved a commit and were lost. The third was forced on, and refused the retry. A second recovery went on from the first two, and the commit was there.

**Cause.** A plain partition's refusal was believed if the store's id was the identity's, in whatever epoch. In a pool, a revival cast doubt only on commits with letters.

**Fix.** The client compares the epoch too. An identity with an ended `born` and no `home` is refused only in a store's first epoch. In a pool, any identity with a `born` from before a revival is *unknown* without a receipt.
A bare identity with no letters is left as it was. It says nothing of when it was first sent, so in a store that was ever restored no retry could decide it.

**Test.** `test_retries.py`'s `test_a_store_in_a_later_epoch_refuses_no_commit_of_an_earlier_one`. The script holds.

**Cost.** After a restore or a forced recovery, such commits are unknown for good, where they were refused. The caller must read the keys.
