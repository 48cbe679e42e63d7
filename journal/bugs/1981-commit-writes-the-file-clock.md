# 1981. Once any timer was set, a commit also rewrites the file `clock`

Status: open
Found by: the tester of the core

**Trigger.** Any timer in the partition, ever. Then the first commit of a term, and one in every ten seconds.

**How it showed.** 3 of 3, and in `strace`: `pwrite64` and `ftruncate` on `clock`, on all three copies, in the ordering stage. There is no sync, and no answer is wrong. It is new: 0.6.0 holds.

**Cause.** Sure. `Anchor::note` in `crates/store/src/anchor.rs`, from the fix of 1737.

**Weighed, and not built.** A copy must record when, by its own machine, it heard of its last batch. Only the commit record may hold that.

| Where or when | Why not |
|---|---|
| In the watermark, or from a background job | It is still another file that a commit has written |
| Once in a line, less a thousandth for drift | A line's first commit still writes. After a quiet day the discount is 86 s, so bug 1737 is back |
| At elections, by term | The same drift, and a partition's first timer still writes |
| The segment's own time of change | A network file system takes that from another clock, so a timer could be early. An open that writes a record again moves it |
| In the record's padding, which 0.6.0 ignores | One record in a hundred has no room, and would need the file. An open wipes the padding of the records that it writes again |
| In the record's body, between its parts and its copies | This is the fix. But 0.6.0 would call such a record garbled, so it needs a new version of the format |

**Test.** `promise/commit-writes-the-file-clock`, which is expected to fail.
