# 1239. A catalogue's sole survivor takes settings

Status: fixed
Found by: the second reader of `limits.md`

**How it showed.** A catalogue was forced on with one node, and without `--one-copy`. `cluster auto --linger 9h` exited with 0, though only that disk had the change.

**Cause.** The catalogue's records pass the wait for a second copy, since a spare is how that comes. The settings share the spares' record, and need no such pass.

**Fix.** Only the catalogue's leader takes a change of settings, and it refuses while it awaits a copy. They can still be read.

**Test.** Script in CI: lose/sole-catalogue-takes-settings

**Cost.** If automatic replacement was off, the second copy must come by `cluster replace`, or by an emptied node.
