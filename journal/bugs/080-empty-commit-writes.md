# 80. An empty commit can set off a checkpoint

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** 40 s after a caller hung up, an empty commit was followed by writes on all three copies.

**Cause.** The writes belong to the earlier commit. Its checkpoint waits for its root to be returned, since observers must be able
to read the last returned one, and the empty commit returns it.

**Fix.** [A checkpoint now passes a root that was not returned](../commits/unreturned.md), so that work no longer waits. The older root's files go with history, whether or not a later root is returned.

**Test.** `unreturned::kept::nothing_is_written_after_the_empty_commit_that_returns_a_root` fails without the fix. `promise/empty-commit-writes` holds.

**What failed.** This was first judged impossible. That argument took the older root to be readable until the next return, and its space to be owed at once after it.

**Cost.** That space can stay until history's age, or the next checkpoint after a return.
