# 155. Python's `watch` had no deadline while it opened

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** With `timeout=3` it still waited at 33 s.

**Cause.** The wait for a batch had no limit.

**Fix.** The first batch has the try's timeout, and later ones 2 s, or as long as the first was given.

**Test.** `test_a_feed_that_does_not_start_runs_out_of_time`. As first written it passed without the fix, after 61 s, when its proxy gave
up. It now checks that the client ended the call, and fails without the fix.
`stuck/python-watch-opens-without-a-deadline` exits 0.

**Cost.** See 100.
