# 80. An empty commit can set off a checkpoint

Status: open
Found by: the review of 5e87bd0

**How it showed.** 40 s after a caller hung up, an empty commit was followed by writes on all three copies.

**Cause.** The writes belong to the earlier commit. Its checkpoint waits for its root to be returned, since observers must be able
to read the last returned one, and the empty commit returns it.

**Fix.** None is possible without breaking another promise. Say that the earlier commit deleted keys. Until a commit returns its root, observers must be able to read the
root before it, so the files with those keys must stay. After that, their space must come back by itself, which removes files. If the commit that returns the root is an empty one, and
no other follows, then either the disk changes after it or the space never comes back. Checkpointing earlier would move some of the writes and not these. It also needs a new format, since released
observers take a manifest as proof of a return.

**Test.** `promise/empty-commit-writes` still shows it.

**Cost.** None.

Known issue: an empty commit that is the first to return a root, after an expiry, a crash or a hang-up, is followed by the checkpoint and merges that the earlier commit owed. The commit itself writes nothing.

Expected to fail: promise/empty-commit-writes
