# 1860. In Rust, a keyed commit applied behind a later call

Status: fixed
Found by: the tester of the clients

**How it showed.** `commit_keyed` set a title to "A", and `commit` then set it to "B". Both were awaited, and it ended as "A".

**Cause.** `commit_keyed` sent its first try when it was first polled, and `commit` is queued by its call.

**Fix.** The call queues the first try. Later tries only record a conflict or ask for a root, so their order does not matter. The gateway's check for a pause still comes between the start of the try's age and its sending.

**Test.** `a_keyed_commit_is_queued_by_its_call` in `crates/cli/tests/cli/groups/rust.rs`. It takes the place of the script, which had to compile a program.

**Cost.** A keyed commit whose future is dropped at once is now sent, as any other is.
