# 365. A file system that is frozen under load freezes the whole node

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A follower's file system was frozen while commits flowed. The whole process stopped answering, so it could not vote as 319 has it
do. After a restart of the leader there was none until the disk answered.

**Cause.** Busy logs are appended to through a shared mapping. The tester saw one thread waiting in that call, and the others behind it in `mmap`,
`munmap` and `brk`. So the page fault evidently holds the process's memory lock while it waits for the file system.

**Fix.** No log is mapped any more. Each part is a `pwrite`, after the same check of the file's length that unmapped logs always had. The mappings, their share of the memory and their
limit on openings are gone. Padding stays, since it spares most appends a change of the file's length.

**Test.** `strace::a_commit_to_busy_shards_writes_to_their_logs_and_maps_nothing` in the command's `faults` suite takes the place of a test that required the mappings.
`stuck/frozen-disk-freezes-the-whole-node` held five times in a row, and fails on the build before. The tests of the mappings' limits and of a failed copy, and the planted bug `failed-copy-ignored`, went with that code.

**What failed.** Nothing was tried before this.

**Cost.** Two system calls for each dirty shard of a batch, where busy logs shared one. Every busy log now gets padding, where machines with many cores gave it to few. Speed was not measured with the fix.
