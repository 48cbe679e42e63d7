# 1096. The largest commits take a node past its memory bound

Status: open
Found by: the fixer of bug 832

**How it shows.** Three copies take commits of 32 MB, one at a time, beside two feeds. One node peaked at 255 MiB on `--memory 16MiB`, and at 325 on `--memory 128MiB`.

**Cause,** by reading. The request, the batch, the shards' logs and the feeds each hold such a commit whole, and four copies are all of the 128 MiB that come on top of the budget.

**What failed.** A feed's changes shared large values with their batch. The peak was still 241 and 228 MiB, and the other two nodes had about 150, so that was undone.
Left to try: let the shards' logs and the feeds' messages share the batch too, and free a request's buffer once it is encoded.

Expected to fail: promise/largest-commits-pass-the-memory-bound
