# 1600. With under 512 MiB of memory, a store's threads queue at the allocator's one lock

Status: fixed
Found by: `beyond-memory.sh`, where a store on 190 MiB saved 14,900 of 25,000 commits a second

**Cause.** Since `bd7e875c`, which is in 0.5.0, a budget under 512 MiB takes every block from the C library, which has one arena. A thread caches seven blocks of a size, and a commit's blocks are freed on
another thread than made them. So nearly every one took the arena's lock. Larger budgets give small blocks to mimalloc, and were never affected.

**Fix.** Free small blocks are kept by core, and pass between cores in chains (`cli/src/small_spares.rs`). [The allocator's entry](../storage/allocator.md#small-blocks-on-a-small-budget) has the trace and the figures.

**Test.** `what_one_core_frees_serves_another_once_and_only_so_much_is_kept` tests the new part, so it could not fail before. Only the benchmark shows the fault itself, which is one of speed.
