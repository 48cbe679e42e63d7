# 394. The Rust client uploaded each retry if another commit was ahead of the first attempt

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** Two commits of 2 MB ended as unknown on 200 kB/s, and the second was sent five times more. The link carried 12 MB, and later commits failed for 45 s.

**Cause.** The fix of 354 compared a retry only with the oldest commit on the stream.

**Fix.** A retry of 16 KiB or more also waits for any attempt on the stream whose time has run out. Smaller ones are not looked for, since there may be very many, and each takes under a second on the slowest link.

**Test.** `a_large_retry_waits_also_for_an_attempt_that_is_behind_another` sent the retry without the fix. `stuck/retries-behind-another-upload` holds, with 5.2 MB.

**Cost.** Not measured. For a retry whose upload outlasts the timeout, see 485.
