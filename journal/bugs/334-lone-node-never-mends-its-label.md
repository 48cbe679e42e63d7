# 334. A lone store with a damaged `label` could not be backed up

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** In a store that was restored from a cluster's backup and served alone, one flipped bit there failed every backup, and the advice in the error never came true.

**Cause.** The fix of 206 has a cluster's node write the label from its seat. A lone node has no seat, and no second copy.

**Fix.** A lone store's backup goes on without a damaged label, with a warning, and names no partition. `verify` still names the file, and now says what helps: to stop the node and remove it.
The node does not remove it by itself, so the directory is still refused as a partition's seed until someone has looked.

**Test.** `fleet::damage::a_lone_store_with_a_damaged_label_is_backed_up_and_told_what_helps`. Its earlier form showed the same backup fail before this fix. The tester's script holds.

**What failed.** The first fix changed only the advice, and backups still failed. Its first wording was only to remove the file. A running node then stopped taking commits, as it does when any of its files is removed.

**Cost.** A store that is restored from such a backup has no label, and is judged as any store that no cluster has served: see 115. That was run. As the seed of another partition of its own cluster it was refused,
by its store id, and a cluster whose nodes had never held it took it. To refuse that would refuse every lone store. The manual says so.
