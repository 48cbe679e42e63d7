# 1168. `append` uses a forgotten number again where no `seq` passes it (the rest of 1095)

Status: open
Found by: the fixer of 927, by reasoning

**Promise.** P24: a key that `append` made names one message.

**Trigger.** A key whose number is above the store's `seq` is deleted, and then one of these:

1. Its prefix has lost all such keys, and 128 other prefixes of the shard have had some since. The store is plain, or the number is 10^9 or more.
2. The number is 10^12 or more, and its group moves.
3. Release 0.4.0 had flushed it, and nothing was put under its prefix between the upgrade and the delete.

**Seen.** The first by the script, and the second by that of 1095 with `moved`. The third is by reading.

**Cause.** A shard remembers deleted numbers in a bounded list in memory, by hashes that have the copy's number in them.

| Weighed, and not built | Why |
|---|---|
| Let the floor hold for every prefix | Ordinary appends would no longer get their `seq`, which letters need |
| Carry a floor with a move, or make one from old tables | One tenant's random numbers would carry off the times of all others in its range, at each move |
| A hidden key for each such prefix, under its hash | It has no bound in memory, and moves with its group, so it is the fix to try. But scans, dumps, feeds and a plain store's range deletes must all pass over it |
| Let the `seq` leap here too, as in 1095 | Auditors rely on a plain store's `seq`s having no gaps, and a time does not fit in one |
| A filter of the prefixes that were crowded out | A large import fills any bounded one. Every new prefix then loses its `seq`, or is refused |

**Built, and undone.** A move gave its target the source's highest large number as a floor. That showed one tenant another's number (1253), and its marker could be a caller's key (1254).

Expected to fail: wrong/append-reuses-a-number-that-no-seq-passes
