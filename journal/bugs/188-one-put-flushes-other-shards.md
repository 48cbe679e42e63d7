# 188. After reads at rest, one put makes other shards flush

Status: open
Found by: the tester of the core

**How it showed.** With `--memory 32MiB`, one put to one shard changed the files of 42 to 51 of the other 255. Nothing is lost or wrong.

**Cause.** As the finder read it: reads fill the cache and index the logs, which lowers the logs' limit and raises their weight. The planner runs only
after a batch, so the next commit pays.

**Fix.** None. It was found late, and no fix was tried. The finder proposes to lower the limit no faster than commits add bytes.

**Test.** `promise/one-put-flushes-other-shards` exits 1.

**Cost.** None.

Known issue: on a store whose logs are near their share of `--memory`, the first commit after many reads can make other shards write their earlier changes to tables. A larger `--memory` makes it rarer.

Expected to fail: promise/one-put-flushes-other-shards
