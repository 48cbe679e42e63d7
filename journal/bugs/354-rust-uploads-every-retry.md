# 354. The Rust client uploaded an unknown commit once for each retry

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** A commit of 2 MB with an identity was sent six times on 200 kB/s, with a timeout of 2 s. Later commits failed for 47 s, and for 14
s if it was sent once.

**Cause.** As 257: each retry that had been handed to the stream had to arrive.

**Fix.** A retry is not sent while the oldest commit on the stream has the same identity. If its time runs out meanwhile, it is dropped.

**Test.** `a_retry_waits_for_the_attempt_that_is_on_its_way` failed without the fix. `stuck/rust-uploads-every-retry` exits 0.

**Cost.** Such a retry waits for one answer.
