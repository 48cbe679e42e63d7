# 1057. Commits stall while reads of the commit log hang

Status: fixed
Found by: a run of the scripts outside CI

**How it showed.** `stuck/hung-read-on-a-lone-node-passes-for-health` could not set its scene: ten commits got no answer in 30 s. It holds on 0.4.0.

**Cause.** The first fix of 986 read a sector of the commit log before each append.

**Fix.** That read is gone. The log is read back only after another program has written to it: see 1046.

**Test.** `traffic::a_commit_reads_nothing_from_the_commit_log`, and that script.

**Cost.** None beyond that of 1046.

**Not built.** A read that does not wait. It says nothing of a sector that is not cached, and would have left 1046.
