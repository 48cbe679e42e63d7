# 365. A file system that is frozen under load freezes the whole node

Status: open
Found by: the tester of replication's newest fixes

**How it showed.** A follower's file system was frozen while commits flowed. The whole process stopped answering, so it could not vote as 319 has it
do. After a restart of the leader there was none until the disk answered.

**Cause.** Busy logs are appended to through a shared mapping. The tester saw one thread waiting in that call, and the others behind it in `mmap`,
`munmap` and `brk`. So the page fault evidently holds the process's memory lock while it waits for the file system.

**What failed.** No fix was tried. Left to try: append with `pwrite`, which costs speed.

Known issue: if a node's file system is frozen under load, as by `fsfreeze`, the whole process may stop until it thaws. It counts as down, and if another node restarts within 5 s of that, the partition has no leader meanwhile. Nothing is lost. Thaw it, and restart no other node during a freeze.

Expected to fail: stuck/frozen-disk-freezes-the-whole-node (race)
