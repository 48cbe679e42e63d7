# 1045. A quiet store's last returned root is not kept

Status: fixed
Found by: the second reader of the changed tests. It is what bug 966 left

**How it showed.** A store went quiet after a crash, a hang-up, a letter or a move. Once `--history` had passed, `get --dir` and `backup --allow-stale` failed beside a healthy node.

**Cause.** The last returned root was read from an older manifest and the records after that. Records may hold deleted values and must go with history, so the root went too.

**Fix.** A checkpoint that would pass that root first makes one exactly there, by replaying those records. The root then needs no record.
When history passes it, the node searches the later commits, and keeps the root unless one of them deletes.
`backup --durable` now also works beside a live node, so a backup gets letters and moved groups with no empty commit.

**Test.** `it_outlasts_history_if_no_later_commit_has_deleted_anything` fails without that checkpoint. So does `a_root_that_survived_a_crash_unreturned_stays_hidden_until_a_commit_returns_it`, which again has no history.
`promise/quiet-stores-last-returned-root-is-not-kept` had an expiry, after which [the root cannot stay](../testing/limits.md#the-last-returned-root-after-a-delete). It now has a crash and a letter, and fails without the fix.

**What failed.** A retry can return a root between the kept one and the last. With the records gone, its reader reported damage, and is now refused.
The root also held the space of keys that were deleted before it, for good. It now goes with history if shards have shrunk by a fifth, which a flush that only compresses can cause too.
And a restart under load made the extra checkpoint at once, which synced every log. The first now waits up to half a second for a commit to return the root.

**Cost.** One more checkpoint each time that a store stays on an unreturned root. Replaced files are kept for it, up to half of `--pin-cap`, and later commits are read once more.
