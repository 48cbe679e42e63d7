# 1145. Each letter of a lone partition leaves 40 bytes that no erasure frees

Status: open
Found by: the tester of the fixes of moves

**Promise.** P57. Minor. The journal gives the cost as a key "for a week".
**Trigger.** No fault. A group of a lone partition sends letters, and both groups are erased and purged.
**Seen.** After: 160 kB stay for 4,000 letters, 3 of 3. Before: under 1 kB, 2 of 2. The control holds.
**Cause.** Only `settle` of the same pair's later letters calls `drop_old_stubs`. So, from the code, the last week's stubs of a pair that falls silent stay for good. A week was not waited.

Expected to fail: promise/stubs-outlast-an-erasure
