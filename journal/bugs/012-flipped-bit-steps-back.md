# 12. One flipped bit in a killed lone node's last record gave an earlier root

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** The node reopened one commit short, and `verify` exited 0.

**Cause.** Nothing vouches for the last record, so any bad checksum there was taken for a tear.

**Fix.** Where the log seems to end in a tear, `log/flipped_bit.rs` asks whether one flip makes the next record whole, in its header or its
body. If so the record is kept, and the open writes it again. Keeping a whole record is safe even if it was never saved. A chance match is
ruled out by the carried entries' own checksums; for the rest see bug 232. `verify` names the segment.

**Test.** `flipped_bits::a_flipped_bit_in_the_last_record_is_mended_for_good` fails without the fix. `lose/flipped-bit-steps-back` holds.

**Second fix.** Two wrong bits still dropped the commit in silence. Stamps now [tell a garbled record from a torn one](../storage/garbled-records.md).
`lose/garbled-record-steps-back` shows the fault in 0.3.0, and holds. The simulator's `garbled` tests try both kinds, over blank and reused space.

**What failed.** The proposed rule, "a whole header and a bad body within one sector is damage", was weighed and not built. A short write and a
kill leave just that, so a plain crash could keep a store from opening. It also covers only records of under 465 bytes, and it would turn the
loss of one commit into a store that does not open.

**Cost.** After a tear, eight shifts for each byte of that record, and after a mend one more look at the log's end. No change of format.

## The limit that remains

*A lone node's last records that read as blank after a crash cannot be told from records that were never written.*

Take two runs that are the same until the node writes record n. In the first, the power fails before any sector of the record reaches the disk.
In the second, the record is synced and its receipt given, the node dies before it writes anything else, and the disk then gives the old contents
for those sectors. Both leave the same bytes, and recovery is a function of those bytes. In the first run promise 2 requires that it opens at
n - 1, with no operator. So it does the same in the second. The argument repeats for n - 1 once record n, which vouched for it, is gone too,
which is how zeroing 128 KiB dropped 32 commits.

Four ways out were tried against it, on paper.

- *A witness elsewhere, synced before the receipt.* That is a second write and sync for each commit, which promise 4 forbids. It only moves
  the limit, to damage that takes the witness too.
- *A witness written after the receipt.* The second run ends before it. The idle checkpoint is such a witness, 2 s later.
- *The shards' logs.* They are written before the record, so both runs have the same parts. Parts of several later batches prove nothing
  either: the pipeline writes them while the first record still waits.
- *A stamp in each sector.* It tells garbage from a tear, and was built. It cannot tell blanks, nor a reused segment's old sectors.

Known issue: if a lone node crashes within 2 s of a commit, and the disk then blanks the end of its commit log, it opens at an earlier root. Run three copies.

Expected to fail: testing/sim/tests/store/flipped_bits.rs::a_last_record_that_the_disk_has_blanked_is_not_lost
