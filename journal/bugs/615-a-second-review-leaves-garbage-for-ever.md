# 615. A second review left a shard's garbage on disk for ever

Status: fixed
Found by: a test of retention, after a change to the order stage had moved its simulated schedule

**How it showed.** Keys expired in an idle store, and one shard of three kept 97% garbage. With 590 to 629 conversations, 7 of 40 stores did so.

**Cause.** A review asked for a flush, to be followed by another review. But one more was queued already, and took itself for that one. It asked for a merge,
which freed nothing since the expiry was still in the log. After the flush, no review came.

**Fix.** A flush that any review asked for is followed by a review, whatever came between. None of 70 such stores then kept garbage.

**Test.** `a_review_follows_the_flush_that_it_asked_for_whatever_came_between`, and `expired_keys_give_their_space_back_unasked`, which failed.
