# 177. Two `append`s to one prefix made a commit invalid

Status: fixed
Found by: the tester who checked a record against every promise

**How it showed.** A photo and its caption could not be one commit, and no page said so.

**Cause.** The check dated from when an append always took its commit's `seq`.

**Fix.** An append counts the commit's earlier appends, as it did its puts, and the check is gone.

**Test.** `appends::appends_of_one_commit_to_one_prefix_follow_each_other` was invalid on the old code.
`promise/two-appends-are-invalid` holds.

**Cost.** The second append's number is ahead of the `seq`, so that shard's appends look at its keys until the `seq` has passed
it. A leader of 0.2.0 still refuses such a commit.
