# 1864. A Rust loader that awaited `ready()` was refused outside partition 0

Status: fixed
Found by: the tester of the clients

**How it showed.** The manual's recipe loaded 200 MB into a group of partition 1, and about 1,300 of 2,000 commits were refused as overloaded.

**Cause.** `ready` waited for room in the lane of the client's own partition. A group's commits go to another lane, or wait in the router, and each of those has its own bound.

**Fix.** The router counts all of a loader's commits, wherever they are, and `ready` waits for that count too. A commit that got room there passes both other bounds, also when it is sent again after a move. Giving `ready` the group would have changed its callers.

**Test.** `loaders_that_await_room_are_never_refused_in_any_partition` in `crates/cli/tests/cli/groups/rust.rs`. It takes the place of the script, which had to compile a program.

**Cost.** A loader that awaits `ready` now has `queue_bytes` in all, and so stands still while a dead partition's commits fill that.
