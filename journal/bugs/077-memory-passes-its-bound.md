# 77. Memory passed `--memory` plus 128 MiB

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** In three ways: 1,705 MiB against 384 with values of 8 MiB that compress, 558 against 192 after 35,000 conflicts on long keys,
and 349 against 256 under repeated kills.

**Cause.** A block was taken for a light read by its compressed size, so dozens of threads decoded megabytes each. A scan also holds
one block of each run. Each remembered conflict
quoted its whole key, escaped. The third is not traced.

**Fix.** A block is judged by the size of its body, and scans that hold blocks of over 2 MiB take turns. A conflict quotes 128 bytes of its key.

**Test.** `a_block_that_is_small_only_while_it_is_compressed_is_no_light_read` and `a_conflict_quotes_only_the_start_of_a_long_key` in
`crates/store/tests/held_memory.rs`. `promise/conflicts-hold-memory` holds, at 53 MiB. Both fail without their fixes.
The turns have no test but `promise/large-values-memory`, whose reads peak at 267 MiB with them and 504 without. It still fails for its writes,
at 439 against 384. `promise/memory-after-crashes` still fails too, at 261 against 256 in 2 of 24 lives.

**What failed.** Turns for merges as well gave 402 MiB, still too much, and a merge rests while it would hold the turn. They were taken out.

**Cost.** Scans over values of more than 2 MiB run one at a time. Speed was not measured.

Known issue: while it writes values of megabytes, or when it is killed again and again under load, a node can pass `--memory` plus 128 MiB. Leave it twice the budget.

Expected to fail: promise/large-values-memory (race)
