# 1200. The move of a larger range never ends while callers outrun its target

Status: fixed
Found by: the fixer of 1163 and 1195

**How it showed.** A group of 6 MB took 20,000 puts a second, and its target's syncs 100 ms. The move had not ended after 45 s, in 3 runs of 3. With a tenth of the puts it ended.
Seed 5011 of `testing/protocol/tables.py pool` is probably this too: after 274 s its target had 320 MB of a range that had under 16.

**Cause.** By reading: before each page the mover applies the feed up to that page's root, one commit at a time. If callers write faster, each page takes longer than the last, and the seal of 1163 is never reached. Nor is a small range sealed while it stays over 5 s behind (1196).

**Fix.** A move now ends, by its take or by a cancellation that names its cause.

- The mover took a sync for each 256 KiB, where callers share theirs. So it lost to a load that its target could bear. A commit now has all that waits, up to 4 MiB.
- `chase.rs` cancels a move that has gained nothing for 30 s: its rounds take over 5 s and do not shrink, or callers write over 4 MiB for each page, or too much stays left to seal.
  Time in which it rests by choice does not count, and each mover starts afresh, so an outage cancels nothing.

**The long moves of `tables.py`.** Seeds 5011 and 5012 both stuck at their first move. Timings showed that most of the target's commits took a second, on an idle node.
It had 2 or 4 MiB of `--memory` and no caller. A mover's roots are not returned, so a flush [waits a second](../commits/unreturned.md) for them, and such a target takes about one budget, or one commit, a second.
In 5011 the mover fell behind. In 5012 it kept up with its feed once its commits were larger, but copied one page a second, and the first rule alone did not end it.
Its pass also gained only one page a round on all that was appended meanwhile. A pass now reads further by twice what was written, up to 8 MiB.

**Not built.** A brake on the callers at the source. A stream is read in order, so it would hold up the groups that stay. To seal at once would stop the group for its whole copy.

**Test.** The module `outrun` of the storms, and `interrupted::a_pass_gains_on_appends_as_fast_as_they_come`. The script's move succeeds within 10 s.

**Cost.** Other groups at the target can wait behind a commit of 4 MiB while the mover is that far behind, which was not timed. A range whose callers outrun every target stays where it is, and its split or its partition's retirement is tried again until they slow.
A move that only just keeps up, with under 4 MiB a page, can still take long.

Script in CI: stuck/move-that-callers-outrun-never-ends
