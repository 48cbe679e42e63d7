# 1981. Once any timer was set, a commit also rewrites the file `clock`

Status: open
Found by: the tester of the core

**Trigger.** Any timer in the partition, ever. Then the first commit of a term, and one in every ten seconds.

**How it showed.** 3 of 3, and in `strace`: `pwrite64` and `ftruncate` on `clock`, on all three copies, in the ordering stage. There is no sync, and no answer is wrong. It is new: 0.6.0 holds.

**Cause.** Sure. `Anchor::note` in `crates/store/src/anchor.rs`, from the fix of 1737.

**Fix** (not tried). Put the reading in the commit record, or in the observers' watermark.

**Test.** `promise/commit-writes-the-file-clock`, which is expected to fail.
