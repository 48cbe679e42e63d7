# 1824. Conditions on large values pass the memory bound

Status: fixed
Found by: the tester of the core

**Trigger.** Plain use. One client sends 256 tiny commits at once. Each has `if_version` on one of 64 values of 8 MiB that are not cached. `transact` sends such conditions too.

**How it showed.** With `--memory 128MiB` the bound is 256 MiB. The node went from 28 to 447 and to 410 MiB, in 2 of 2 runs. With the conditions on small keys it took 113 MiB. Values that compress, in the kernel's cache, took 186 MiB. A slower disk should make it worse.

**Cause.** A ring refuses a large block, so each such errand got one of 256 threads, and nothing was charged.

**Fix.** An errand that meets a large block, or scouts a held range, first waits for room in the share for work, with no thread. See [room before bytes](../storage/room.md).

**Test.** `each_kind_of_request_at_its_limit_keeps_a_node_within_its_bound` in `crates/cli/tests/cli/memory.rs`. The script now peaks at 165 MiB of 256.

**Cost.** On a budget of up to 640 MiB, four such errands or heavy reads run at once.
