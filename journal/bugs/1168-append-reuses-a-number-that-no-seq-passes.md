# 1168. `append` uses a forgotten number again where no `seq` passes it (the rest of 1095)

Status: partly fixed
Found by: the fixer of 927, by reasoning

**Promise.** P24: a key that `append` made names one message.

**Trigger.** A key whose number is above the store's `seq` is deleted, and then one of these:

1. Its prefix has lost all such keys, and 128 other prefixes of the shard have had some since. The store is plain, or the number is 10^9 or more.
2. The number is 10^12 or more, and its group moves.
3. Release 0.4.0 had flushed it, and nothing was put under its prefix between the upgrade and the delete.

**Seen.** The first by the script, and the second by that of 1095 with `moved`. The third is by reading.

**Cause.** A shard remembers deleted numbers in a bounded list in memory, by hashes that have the copy's number in them.

**Fixed for a move.** The mover gives each of the target's shards a floor: the highest number from 10^12 up that the source's shards have had. It holds only for prefixes that still have such a key, so all others keep their `seq`.
The floor travels as a put and a delete of one key, so replicas and restarts get it from the log.

**Test.** `nor_a_deleted_time_after_two_moves_while_other_prefixes_keep_their_seq`, and the script of 1095 with `moved`.

**Cost.** After a move, an append behind a key from 10^12 up may skip to above another tenant's highest number. Appends in such shards check the bounds of their tables, as they did at the source. It was not timed.

**What is left** is the first trigger and the third, for which no fix was built. A move also forgets a prefix that has no key from 10^12 up left, and numbers from 5 × 10^19 up, which would use up those of others.

| Weighed, and not built | Why |
|---|---|
| Let the floor hold for every prefix | Ordinary appends would no longer get their `seq`, which letters need |
| Refuse an append, or skip, while the `seq` is among a shard's forgotten numbers | After a large import, each new prefix would meet that. To count only deleted numbers does not help, since an expiry does not say which it took |
| A hidden key for each such prefix, under its hash | It has no bound in memory, and moves with its group, so it is the fix to try. But scans, dumps, feeds and a plain store's range deletes must all pass over it |
| Let the `seq` leap here too, as in 1095 | Auditors rely on a plain store's `seq`s having no gaps, and a time does not fit in one |
| A filter of the prefixes that were crowded out | A large import fills any bounded one. Every new prefix then loses its `seq`, or is refused |

Known issue: `append` can reuse a number that you had put above the `seq` yourself, once its prefix has lost all such keys, or if release 0.4.0 wrote that key. [Modelling](../../docs/building/modelling.md) has the cases.

Expected to fail: wrong/append-reuses-a-number-that-no-seq-passes
