# 77. Memory passed `--memory` plus 128 MiB

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** In three ways: 1,705 MiB against 384 with values of 8 MiB that compress, 558 against 192 after 35,000 conflicts on long keys,
and 349 against 256 under repeated kills.

**Cause.** A block was taken for a light read by its compressed size, so dozens of threads decoded megabytes each. A scan also holds
one block of each run. Each remembered conflict
quoted its whole key, escaped. While such values were written, a heap profile showed 192 MiB in the input blocks of merges that ran at once, and over 100 MiB in their
output buffers.

The third had two causes. A crash brings back the logs that were flushed since the last checkpoint, up to twice the budget, and reads loaded them all before any flush ran: a sampled heap had 134 MiB
of them on a budget of 128. Their check against the root took 25 MiB more. And with hundreds of threads mimalloc kept 40 to 86 MiB for the tiniest blocks, on top of the other heap's own peak.

**Fix.** A block is judged by the size of its body, and scans that hold blocks of over 2 MiB take turns. A conflict quotes 128 bytes of its key.
No further merge step starts while the running ones hold 1/16 of the budget for their largest entries.

An open after a crash flushes the largest logs again until the rest fit (`maintenance/redo.rs`), and a log is checked 1,024 entries at a time. Under a budget of 512 MiB, mimalloc gets no blocks.

**Test.** `a_block_that_is_small_only_while_it_is_compressed_is_no_light_read` and `a_conflict_quotes_only_the_start_of_a_long_key` in
`crates/store/tests/held_memory.rs`. `promise/conflicts-hold-memory` holds, at 53 MiB. Both fail without their fixes.
The turns have no test but `promise/large-values-memory`, whose reads peak at 267 MiB with them and 504 without. Its writes
peaked at 439 MiB against 384, and now at 343 and 361 in two runs. `merges_of_large_values_take_turns` in `crates/store/tests/merge_memory.rs` takes 49 MiB, and
about 160 without the limit. 150 dumps that nobody read took a node with a budget of 128 MiB from 38 to 125 MiB, so a dump no longer holds 7 MB.

`reads_after_a_crash_load_no_more_than_the_budget` in `crates/store/tests/crash_memory.rs` fails without the flushes. With them alone `promise/memory-after-crashes` peaked at 253 MiB, where it had
reached 371, but a lone node under 25,000 commits a second, power losses and full disks still took 288 to 296. With the allocator's change and a lower limit for small budgets that run took 231, against 256,
three copies under the same faults 212, and three under repairs 135 against 160. `promise/memory-after-crashes` now holds, at 222. Each of those ran once.

**Second fix.** Four writers of 8 MiB values still took a node to between 259 and 296 MiB. Its large allocations at the peak were 123 MiB for the copies that three flushes and a merge made of one value each,
56 for that merge's input blocks, 80 of logs and 32 of requests. Flushes now take turns as merges do. A merge drops a block's large value, and reads it again when its key is next.
`promise/memory-with-many-large-values` then peaked at 219, 218, 213 and 220 MiB, against 256. Three copies on that budget, under two writers of random values, took 193, 134 and 135 in one run. The two changes were not tried apart.

**What failed.** Turns inside the merges gave 402 MiB, and a merge rests while it would hold the turn. They were taken out. The threads' stacks were suspected, and take 7 MiB at most.

**Cost.** Scans over values of more than 2 MiB run one at a time, and so do merges of such values. Speed was not measured. An open after a crash takes as long as those flushes: a tester saw 1.2 to 2.7 s against 0.3 to 0.5, with 4,096 shards on 32 MiB. Their tables take room until the next checkpoint.
A node with 128 MiB took 49 and 51 µs of processor time a commit without mimalloc, and 54 and 56 with it, on a busy machine; its highest rate was not measured.
Merges and dumps decode a value of more than 2 MiB twice, and on a budget of up to 384 MiB, logs with values of 8 MiB are flushed one at a time. Neither was timed.
