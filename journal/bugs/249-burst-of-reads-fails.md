# 249. `AsyncClient` collapses under a burst of reads

Status: open
Found by: the tester of the clients

**How it showed.** Of 50,000 gets that were started at once on a healthy node, 49,978 raised `Unavailable`, and 11,079 in another run. Sent 500 at a
time, all were answered in 8 s.

**Cause.** Not traced. Each first try has a second, and probably runs out while the event loop starts the others, so that the retries crowd out the
answers.

**What failed.** A cap on the calls that are open did not clearly help, and was taken out. A queue before the deadline starts is left to try, and must
still keep to `timeout`.

Known issue: tens of thousands of reads that are started at once on one Python `AsyncClient` can time out on a healthy node. Keep some hundreds in flight.

Expected to fail: stuck/burst-of-reads-fails (race)
