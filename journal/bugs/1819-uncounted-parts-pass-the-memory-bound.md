# 1819. Parts that the node does not count pass its memory bound

Status: fixed
Found by: the tester of rights and bad input

**Trigger.** A certificate for one group sends a message of 10 MB: a `put_with` with five million empty blanks, or a `Watch` with as many lanes.

**How it showed.** 2 of 2. With `--memory 64MiB`, the commit takes the node to 370 MiB before it is invalid. The feed is accepted, and takes it to 886 MiB. By hand, 40 MB gave 1,372 and 2,595 MiB. Control, with operations and a read's lanes: 47 MiB.

**Cause.** Parts were counted by hand, for six kinds of request, and not inside an operation.

**Fix.** Every caller's message of over 201,000 bytes has the entries of all its lists counted before it is decoded, by the protocol's own description (`net/parts.rs`). Blanks have a count of their own, which only a commit beyond 32 MiB can pass, so no valid commit is refused. A feed of 201,000 lanes is still decoded and kept, and nothing bounds the sum of such feeds.

**Test.** `every_list_of_every_call_counts`, and `each_kind_of_request_at_its_limit_keeps_a_node_within_its_bound` in `crates/cli/tests/cli/memory.rs`. The script now peaks at 56 MiB.

**Cost.** One more walk over a large message. A call that tonic decodes is copied once more.
