# 365. A file system that is frozen under load freezes the whole node

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A follower's file system was frozen while commits flowed. The whole process stopped answering, so it could not vote as 319 has it
do. After a restart of the leader there was none until the disk answered.

**Cause.** Busy logs are appended to through a shared mapping. The tester saw one thread waiting in that call, and the others behind it in `mmap`,
`munmap` and `brk`. So the page fault evidently holds the process's memory lock while it waits for the file system.

**Fix.** No log is mapped any more. Each part is a `pwrite`, after the same check of the file's length that unmapped logs always had. The mappings, their share of the memory and their
limit on openings are gone. Padding stays, since it spares most appends a change of the file's length.

**Test.** `strace::a_commit_to_busy_shards_writes_to_their_logs_and_maps_nothing` in the command's `faults` suite takes the place of a test that required the mappings. With the fix taken out it saw one copy in place of the two writes, and failed.
`stuck/frozen-disk-freezes-the-whole-node` held five times in a row, and fails on the build before. The tests of the mappings' limits and of a failed copy, and the planted bug `failed-copy-ignored`, went with that code. `padding::padding_takes_at_most_an_eighth_more_blocks_however_many_logs_are_busy` bounds what stays.

**What failed.** Nothing was tried before this.

**Cost.** Two system calls for each dirty shard of a batch, where busy logs shared one. Every busy log now gets padding, where machines with many cores gave it to few. On one quiet machine of 32 cores, in three alternating runs each, the median latency went from 5.2 to 5.5 ms, p99 from 7.7 to 8.5 ms,
and the reads' p99 from 4.2 to 4.5 ms. The peak rate and the processor time stayed within their spread. Small machines mapped far more logs, and were not measured. [helper-process](../commits/helper-process.md) won that cost back.
