# 257. Python uploaded an unknown commit once for each retry

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** A commit of 750 kB on 1 Mbit/s, with a timeout of 2 s, was retried 12 times. Later commits were refused for over 40 s. 5e87bd0
saved them.

**Cause.** Since the fixes of 4 and 229, each retry that was given up had to be settled by itself. Each later try chose one at random, so their
uploads shared the link.

**Fix.** A retry of an unsettled commit, under the same fence, adds nothing to settle. Uploads go oldest first: one of any size, or 512 KiB of them.

**Test.** `test_large_commits_are_sent_again_one_at_a_time_and_once_for_each_identity` saw two or three at once without the fix, in three of its four
cases, since the old choice was random. `stuck/python-uploads-every-retry` exits 0, after 8 s and 1.0 MB.

**Cost.** Later commits still wait for one upload of each identity. Speed was not measured.
