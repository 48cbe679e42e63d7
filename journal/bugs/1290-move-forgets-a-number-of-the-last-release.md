# 1290. A move forgets a number that 0.5.0 kept of an emptied prefix (the rest of 1168)

Status: open
Found by: the fixer of 1168, by reasoning

**Promise.** P24: a key that `append` made names one message.

**Trigger.** Under 0.5.0 a prefix had a number of 10^9 or more above the `seq`, and all its keys were deleted and compacted away. After the upgrade its group moves, before anything is appended under it.
From 10^12 up, 0.5.0's own moves forgot it too. Below that they carried it by the leap that was bug 1224.

**Cause.** 0.5.0 listed the prefix by a hash that has its copy's number in it, and no key is left from which to make its [id](../numbers.md). So its position and its lane are unknown.

**Weighed, and not built.** A move could give the whole list to every shard of its target, to be looked up under the old copy's number. With 64 shards at each end that is up to 500,000 entries in the manifest, and every later move must pass them on.

Expected to fail: wrong/move-forgets-a-number-of-the-last-release
