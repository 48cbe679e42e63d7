# 71. A limit of 200 threads aborted the node on a valid commit

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A commit to all 4,096 shards, after a rest, ended the node with "the system refused a new thread".

**Cause.** One pool took every thread that was allowed. Another had shrunk to none, and could not start one.

**Fix.** While the timer runs, as it does in an open store, each pool keeps one thread. A pool that is refused a thread gives half
of its own back, until it is next idle.

**Test.** Only a real limit shows it. `stuck/aborts-at-thread-limit` showed the fault on the old code, and holds. Script in CI:
stuck/aborts-at-thread-limit

**Cost.** An idle store keeps up to three more threads.
