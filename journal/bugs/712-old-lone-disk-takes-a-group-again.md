# 712. A lone node on an old disk takes a group a second time

Status: fixed
Found by: the tester of the fixes of 709 and 710

**How it shows.** A group moves from A to B to C, which are lone nodes, and is written at C. While C is paused, B starts on a copy of its disk from during the first
move. It ends that move again from the seal that lingers at A, and serves the old value. If its `seq` has passed C's tenure, the reconcile keeps B's copy, and C's commits are lost.

**Cause.** `Pool::vouch` checks deeds and seals that are about to thaw. An incoming part is no claim, so its take waits for nobody.

**Fix.** An incoming part is a claim, which any copy with a tenure above its move's outdoes. A move from such a node is cancelled too, since its mover may have
read commits that the old disk lacks, and would then skip the new ones with the same `seq`s. That case came from reading.

**Test.** `lose/an-old-lone-disk-takes-a-group-a-second-time`, `a_lone_source_that_starts_cancels_its_move`
