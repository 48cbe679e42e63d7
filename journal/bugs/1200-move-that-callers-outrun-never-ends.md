# 1200. The move of a larger range never ends while callers outrun its target

Status: open
Found by: the fixer of 1163 and 1195

**How it showed.** A group of 6 MB took 20,000 puts a second, and its target's syncs 100 ms. The move had not ended after 45 s, in 3 runs of 3. With a tenth of the puts it ended.
Seed 5011 of `testing/protocol/tables.py pool` is probably this too: after 274 s its target had 320 MB of a range that had under 16.

**Cause.** By reading: before each page the mover applies the feed up to that page's root, one commit at a time. If callers write faster, each page takes longer than the last, and the seal of 1163 is never reached. Nor is a small range sealed while it stays over 5 s behind (1196).

**Not built.** A brake on the callers at the source. To seal at once would stop the group for its whole copy.

Known issue: a move does not end while callers write to its range faster than its target can copy. The range is served meanwhile. Slow the callers, or use `--cancel`.

Expected to fail: stuck/move-that-callers-outrun-never-ends
