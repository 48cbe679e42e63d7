# 1823. Reads of many keys pass the memory bound

Status: fixed
Found by: the tester of the core

**Trigger.** 48 Python clients each `read` 100,000 keys of one byte in one request, one request at a time. Each message has under 2 MB, and is within the limits.

**How it showed.** With `--memory 128MiB` the bound is 256 MiB. The node went from 27 to 348 and to 386 MiB, in 2 of 2 runs. With 100 keys in each request it took 38 MiB. Single gRPC `Read` calls from 32 callers reached 385 MiB on a budget of 64.

**Cause.** Only a message's encoded bytes were limited. Each stream or call could decode 100,000 reads, copy them, and keep them while it waited.

**Fix.** A query of over 1,024 parts stays encoded until it has room for them, and is dropped again whenever its answer must wait for its caller. See [room before bytes](../storage/room.md).

**Test.** `each_kind_of_request_at_its_limit_keeps_a_node_within_its_bound` in `crates/cli/tests/cli/memory.rs`. The script now peaks at 100 MiB of 256.

**Cost.** On a small budget the widest queries go one at a time. Their cold blocks are read by threads, and not on a ring. One with a large answer is decoded twice.
