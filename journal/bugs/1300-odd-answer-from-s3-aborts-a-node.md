# 1300. An odd answer from S3 aborts the node, and then the next

Status: fixed
Found by: a tester, with a mock

**Trigger.** The bucket answers a batch of deletes with an error for a key that was not asked for. The node that backs up aborts, and the lease takes the fault to the next.

**Cause.** object_store 0.14.3 unwraps its search for that key, and a panic ends a node. It also reserves as much memory as `Content-Length` says, and slices a range without checking that the answer reaches it. Sizes and numbers in a listing could overflow our own sums.

**Fix.** Objects are deleted one at a time. `answers.rs` reads each answer whole, up to a bound, and checks its length and range before the library sees it. That covers the answers that give credentials too. It also refuses a listing that is cut or never ends, which had been called damage.

**Weighed.** To catch the panic would need a build that unwinds, and would not catch a failed allocation.

**Test.** The script. `stuck/odd-answers-abort-a-backup` bends answers in twelve ways, and aborted 23 of 240 commands of 0.5.0.

**Cost.** A prune makes one request for each object, twenty at a time. A read that breaks off starts again from its first byte, and no longer from where it was.

Script in CI: stuck/odd-answers-abort-a-backup
