# 711. A read that hangs holds every feed that has caught up

Status: fixed
Found by: a tester of the [fan](../reads/feeds.md)

**How it showed.** With reads of its commit log hung, a node said that it had stalled, and its feeds waited for ever.

**Cause.** The fan dismissed its feeds when it was dropped, and the hung read had it.

**Fix.** The task that gives up on the read dismisses them.

**Test.** `stuck/hung-read-holds-a-stream-for-ever`, which CI had left out, and now runs.
