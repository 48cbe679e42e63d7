# 1823. Reads of many keys pass the memory bound

Status: open
Found by: the tester of the core

**Trigger.** 48 Python clients each `read` 100,000 keys of one byte in one request, one request at a time. Each message has under 2 MB, and is within the limits.

**How it showed.** With `--memory 128MiB` the bound is 256 MiB. The node went from 27 to 348 and to 386 MiB, in 2 of 2 runs. With 100 keys in each request it took 38 MiB. Single gRPC `Read` calls from 32 callers reached 385 MiB on a budget of 64.

**Cause.** By reading. Only a message's encoded bytes are limited. `Queries::decode` in `crates/server/src/service/queries.rs`, and `Service::single`, expand it many times over, into `pb::Read`s and then `Read`s. `answer_later` in `read_stream.rs` copies those again. Each stream may hold one such query whatever its size, and nothing bounds the sum. Commits have `queue::cost`, which counts parts.

**Fix** (not tried). Charge a read by its parts before it is decoded, against the readers' share, and let it wait.

**Elsewhere.** Requests of 100,000 scans reached 587 MiB. Check the gateway's reads.

**Test.** `promise/reads-of-many-keys-pass-the-memory-bound`, which is expected to fail.
