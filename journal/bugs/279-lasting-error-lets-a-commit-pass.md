# 279. After a lasting error, a Rust client's unknown commit landed behind its later one

Status: fixed
Found by: the tester of the clients' later fixes, by reading

**How it showed.** In a test, a commit timed out, every address led to another cluster for a while, and a later commit of another name was saved. The
delayed try then overwrote it.

**Cause.** An error that ends all waits also dropped the commits that had been sent, which the fix of 4 keeps only when their time runs out.

**Fix.** They keep their place in both cases. After such an error they are sent only ahead of a new request, and so no longer count toward
`queue_bytes`.

**Test.** `a_lasting_error_lets_no_later_commit_pass_one_that_timed_out` read the earlier value without the fix. There is no script.

**Cost.** Unknown commits with the caller's identity are held beside the queue's limit.
