# 1822. Reads of several large values pass the memory bound

Status: open
Found by: the tester of the core

**Trigger.** Plain use. Eight Python clients each `read` seven values of 8 MiB in one request. That is 56 of the 64 MiB that one request's answers may have.

**How it showed.** With `--memory 64MiB` the bound is 192 MiB. The node reached 381 and 375 MiB, in 2 of 2 runs. With single gRPC `Read` calls it reached 544 MiB. With one value in each request it took 86 MiB. In a container sized by the bound, readers could get it killed.

**Cause.** Fairly sure. An answer is charged only after it is built. `read_disk` in `crates/server/src/service/reads.rs` lets `HEAVY_THREADS`, four, each build 64 MiB. Its comment counts on 32 MiB. `Service::single` also encodes a second copy before `outflow::charged` may refuse it. An answer with no room is dropped, and built again.

**Fix** (not tried). Have a heavy read take room from the readers' share as it grows. Take the room before encoding.

**Elsewhere.** Eight single `Scan`s with a large `max_bytes` reached 221 MiB.

**Test.** `promise/reads-of-several-large-values-pass-the-memory-bound`, which is expected to fail.
