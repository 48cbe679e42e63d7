# 42. `Watch::next` skipped a batch that it could not parse

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After the error, the next call went on behind that batch.

**Cause.** The stream stayed open, though the cursor had not moved.

**Fix.** The stream is kept only once its batch has been taken in whole.

**Test.** `a_batch_that_cannot_be_parsed_is_not_skipped` lacked the first commit without the fix. It makes the same change to a batch as
`wrong/watch-next-skips-a-bad-batch`, which exits 0.

**Cost.** None known; not measured.
