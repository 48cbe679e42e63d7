# 249. `AsyncClient` collapsed under a burst of reads

Status: fixed
Found by: the tester of the clients

**How it showed.** Of 50,000 gets that were started at once on a healthy node, 49,978 raised `Unavailable`, and 11,079 in another run. Sent 500 at a
time, all were answered in 8 s.

**Cause.** Each first try has a second, and that ran out while the event loop served the other requests. The retries then crowded out the answers.

**Fix.** At most 512 reads and 512 groups of commits are under way for a partition. The others wait before their first try, within their `timeout`.

**Test.** `test_a_burst_of_reads_goes_a_few_at_a_time_and_holds_up_no_commit` had all 20 under way without the fix. `stuck/burst-of-reads-fails` exits
0: on a loaded machine the burst took 24 s, and its control 17 s.

**What failed.** An earlier cap on the calls that are open did not clearly help, and was taken out.

**Cost.** One client makes at most 512 reads of a partition in each round trip.
