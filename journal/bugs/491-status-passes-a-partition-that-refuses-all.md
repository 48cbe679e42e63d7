# 491. `cluster status --check` passed a partition that refused every commit for failing flushes

Status: fixed
Found by: the tester of replication's fixes
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** With a lone partition's `tables` immutable, every put was refused, and `--check` exited 0 with no problem listed.

**Cause.** The fix of 474 added the refusal, and nothing carried its reason to the node's description. Failing checkpoints were as silent.

**Fix.** The store says whether the disk has failed its last try at a flush or a checkpoint, other than for lack of room. A new field of the description carries that, and
`cluster status` lists the node as degraded.

**Test.** The script failed twice without the fix, by its tester, and held twice with it. The test of 492 checks what the store says, for both kinds of work.

Script in CI: promise/status-passes-a-partition-that-refuses-all

**What failed.** Nothing was tried before this.

**Cost.** A single failure shows as degraded until the next try succeeds.
