# 1601. A crowd of cold reads falls off the rings, and crowds out commits

Status: fixed
Found by: `large --reads 5 --then crash` on a forged store of 2 TB

**How it shows.** After `kill -9` under five reads a commit, a lone node's cold reads ran on 280 threads. With no restart, 12,500 cold scans a second once cut its commits to 12,200 a second, on busy cores.

**Cause.** A read that is suspended on a ring keeps its file open, so the rings might have only an eighth as many reads as the cache has descriptors. Under the documented limit of 20,000 that is 271, and the three read threads
alone have room for 384. Every read beyond those ran again on a thread of its own, through the kernel's cache. After a restart the commits' own reads began all at once, on 207 threads with up to 32 each, so nearly all reads went that way.
Each of those threads also made a ring and its stacks, and unmapped them again. The slower the node got, the more reads were under way.

**Fix.** The commits' reads take turns, 512 at a time and the oldest first (`order/turns.rs`). A job loses its turn after 100 ms, so a file that hangs holds up no other for long. And the first time that the rings
want more descriptors, the cache gives them half of its own (`disk/allowance.rs`). Up to 20 idle rings are kept.

**It did not make the commits catch up sooner** after a restart, which is [bug 1602](1602-large-node-stays-behind-after-a-crash.md). The figures are in [two-terabytes](../storage/two-terabytes.md#a-third-round).

**Test.** `a_crowd_of_suspended_reads_gets_half_of_the_caches_descriptors` has 160 of 200 reads served on the ring, where the old rule allowed 32. `jobs_start_in_order_as_others_end_or_hang` tests the turns.
