# 188. After reads at rest, one put makes other shards flush

Status: fixed
Found by: the tester of the core

**How it showed.** With `--memory 32MiB`, one put to one shard changed the files of 42 to 51 of the other 255. Nothing was lost or wrong.

**Cause.** Reads fill the cache and index the logs, which lowers the logs' limit and raises their weight. The planner runs only
after a batch, so the next commit paid for all of it.

**Fix.** The limit rises with the logs' weight, and falls by at most four bytes for each that a commit adds. So a commit brings about flushes in
proportion to its own size, as it does with no reads. The limit never passes the point at which commits slow down. Reads that take the logs
beyond that still make the next commit flush, since the memory is then needed.

**Test.** `traffic::a_put_does_not_flush_other_shards_for_the_memory_that_reads_have_taken` touched 12 other shards without the fix.
`promise/one-put-flushes-other-shards` holds, with none.

**Cost.** After reads, the cache gets its full share only once commits have come. Speed was not measured.
