# 1290. A move forgets a number that 0.5.0 kept of an emptied prefix (the rest of 1168)

Status: fixed
Found by: the fixer of 1168, by reasoning

**Promise.** P24: a key that `append` made names one message.

**Trigger.** Under 0.5.0 a prefix had a number of 10^9 or more above the `seq`, and all its keys were deleted and compacted away. After the upgrade its group moves, before anything is appended under it.
From 10^12 up, 0.5.0's own moves forgot it too. Below that they carried it by the leap that was bug 1224.

**Cause.** 0.5.0 listed the prefix by a hash that has its copy's number in it, and no key is left from which to make its [id](../commits/numbers.md). So its position and its lane are unknown.

**Fix.** A move carries such an entry as an [alias](../commits/numbers.md#earlier-releases), to every shard of its target. An append also looks its prefix up under the old copy's number.

**Test.** `wrong/move-forgets-a-number-of-the-last-release` moves 90 such prefixes three times, and all 90 appends were wrong before. The tree's seeded `what_0_5_0_listed_of_emptied_prefixes_passes_from_copy_to_copy_and_ends_with_the_last` adds shifts, failed flushes and restarts.
`importer::so_do_those_that_are_known_only_by_an_alias` takes 3,000 through two moves and two revivals.

**Cost.** A move writes each such entry once for each target shard. The drop of any copy has one more range delete in each of its shards.
