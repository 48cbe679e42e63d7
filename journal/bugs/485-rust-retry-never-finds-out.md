# 485. A Rust retry never learned its outcome if the upload took longer than `timeout`

Status: fixed
Found by: the tester of the clients and connectors
Last fix tried by: the tester of the clients' and backups' fixes, who read it and reran its script

**How it showed.** A commit of 1 MB with its caller's identity needed 5 s, and had 4. It was saved, and nine tries in 46 s all ended as unknown. Release 0.2.0 does the same.

**Cause.** A retry waits for the attempt that is on its way. That one's receipt had no caller any more and was dropped, and the retry then uploaded all again.

**Fix.** A receipt also answers the retries that wait next in line with the same identity and bytes.

**Test.** `a_retry_that_has_waited_gets_the_receipt_of_its_attempt` failed without the fix. `stuck/rust-retry-never-finds-out` has its receipt at the second try.

**Cost.** Not measured.
