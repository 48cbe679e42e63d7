# 334. A lone store with a damaged `label` was told that its node would mend it

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** In a store that was restored from a cluster's backup and served alone, one flipped bit there failed every backup, and the advice in the error never came true.

**Cause.** The fix of 206 has a cluster's node write the label from its seat. A lone node has no seat, and no second copy.

**Fix.** Only the advice: the error now says to stop the node and remove the file. Like other damage to a lone store, it needs an operator. The node does not remove it by itself,
since the label keeps a store from seeding the wrong partition.

**Test.** `fleet::damage::a_lone_store_with_a_damaged_label_is_told_what_helps` requires the new words, and follows them. The tester's script waits for the node to mend the file, which it still does not. With
those steps added, it holds, and the store's earlier backups go on.

**What failed.** The first advice was only to remove the file. A running node then stopped taking commits, as it does when any of its files is removed.

**Cost.** None.
