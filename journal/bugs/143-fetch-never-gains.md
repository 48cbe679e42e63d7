# 143. With a low `--fetch-rate`, a node installed image after image

Status: fixed
Found by: the tester of replication

**How it showed.** At 2 MiB/s under 4 MB/s of writes, with 8 MiB of history, each image took half a minute and was out of date when it was installed.

**Cause.** Only the source's new tables came on top of the rate, and not its logs.

**Fix.** The logs count too. All that the source writes counts double, up to 16 times, each time that an image comes too late.

**Test.** `fetches::a_fetch_gains_on_logs_that_grow_faster_than_its_rate`: without the fix the node was still behind at the end. The reproduction
holds.

**What failed.** Counting the logs was not enough: rounds shrank from 30 s to about 5 s and stayed there, since each has fixed costs.

**Cost.** A fetch that keeps coming too late takes more of its source's network.
