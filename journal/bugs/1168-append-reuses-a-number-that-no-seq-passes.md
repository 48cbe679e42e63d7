# 1168. `append` uses a forgotten number again where no `seq` passes it (the rest of 1095)

Status: fixed
Found by: the fixer of 927, by reasoning

**Promise.** P24: a key that `append` made names one message.

**How it showed.** A key whose number was above the store's `seq` was deleted, and its number was used again after one of these:

1. Its prefix had lost all such keys, and 128 other prefixes of the shard had had some since. The store was plain, or the number was 10^9 or more.
2. The number was 10^12 or more, and its group moved. Importing Slack's ids and letting the balancer work was enough.
3. Release 0.4.0 had flushed it, and nothing was put under its prefix between the upgrade and the delete.

**Cause.** A shard remembered deleted numbers in a bounded list in memory, by hashes that had the copy's number in them.

**Fix.** Each prefix's number is kept exactly, in tables beside the shard's keys, under a hash that is the same in every copy. A move carries them. An upgraded shard's tables are read once, before any new delete can reach them.
[Numbers](../commits/numbers.md) has the design, and the options that lost.

**Built earlier, and undone.** A move gave its target the source's highest large number as a floor. That showed one tenant another's number (1253), and its marker could be a caller's key (1254).

**Test.** The models `tree::tests::numbers` and `no_appended_key_repeats_or_falls_however_many_prefixes_were_imported`, and the files of 0.5.0 in `upgrade::`.
Scripts in CI: wrong/append-reuses-a-number-that-no-seq-passes, wrong/imported-ids-are-reused

**Cost.** Format 5. About 30 bytes of disk for each such prefix, until the `seq` passes it. A move between the two releases is cancelled.

**What cannot be known.** A number whose key an earlier release deleted, compacted away and crowded out. One that 0.5.0 still listed is kept, and since bug 1290 also through moves.
