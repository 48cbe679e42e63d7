# 1896. An unoptimized Rust program's mirror overflowed its stack

Status: fixed
Found by: the fixer of 1861, in a rerun of the program that showed 1859

**How it showed.** A program that was built with no optimization aborted as its mirror started. No release had this.

**Cause.** The fix of [1861](1861-mirrors-of-many-chats-use-up-the-descriptors.md) passed the large future that opens a snapshot through one more call, by value.

**Fix.** That future is boxed.

**Test.** None in CI, since the workspace's own debug builds are optimized and did not show it. That program aborted before, and passes now.

**Cost.** One allocation for each snapshot.
