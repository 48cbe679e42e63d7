# 1822. Reads of several large values pass the memory bound

Status: fixed
Found by: the tester of the core

**Trigger.** Plain use. Eight Python clients each `read` seven values of 8 MiB in one request. That is 56 of the 64 MiB that one request's answers may have.

**How it showed.** With `--memory 64MiB` the bound is 192 MiB. The node reached 381 and 375 MiB, in 2 of 2 runs. With single gRPC `Read` calls it reached 544 MiB. With one value in each request it took 86 MiB. In a container sized by the bound, readers could get it killed.

**Cause.** An answer was charged only after it was built. Four threads could each build 64 MiB, and a single call encoded a second copy.

**Fix.** A read may hold a few MiB and one value, in the share for work. One that needs more starts again with room in the readers' share. Each value is freed as it is encoded. See [room before bytes](../storage/room.md).

**Test.** `each_kind_of_request_at_its_limit_keeps_a_node_within_its_bound` in `crates/cli/tests/cli/memory.rs`. The script now peaks at 145 MiB of 192.

**Cost.** The start of a very large answer is read two or three times. On a small budget such answers are built one at a time.
