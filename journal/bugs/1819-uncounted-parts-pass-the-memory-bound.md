# 1819. Parts that the node does not count pass its memory bound

Status: open
Found by: the tester of rights and bad input

**Trigger.** A certificate for one group sends a message of 10 MB: a `put_with` with five million empty blanks, or a `Watch` with as many lanes.

**How it showed.** 2 of 2. With `--memory 64MiB`, the commit takes the node to 370 MiB before it is invalid. The feed is accepted, and takes it to 886 MiB. By hand, 40 MB gave 1,372 and 2,595 MiB. Control, with operations and a read's lanes: 47 MiB.

**Cause.** `count_parts` in `crates/wire/src/codec.rs` does not look inside an operation. `has_parts` lists six requests, and `WatchRequest` is not one. So both are decoded whole.

**Fix** (not tried). Count blanks. Give every call but commits and reads a small limit on its bytes, checked before decoding, as `Groups/List` has.

**Elsewhere.** By hand, lanes in `Groups/Dump` and `SeqAt` gave 686 MiB, and `members` in `Locate` 666 MiB.

**Test.** `promise/uncounted-parts-pass-the-memory-bound`, which is expected to fail.
