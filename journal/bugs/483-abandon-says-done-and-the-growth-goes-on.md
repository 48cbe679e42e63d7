# 483. `add-replicas --abandon` exited 0, and the growth went on

Status: fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of the last fixes, who ran it

**How it showed.** `--abandon` came while the node was still enrolling, or at any time after an enrolment that had failed on a passing disk error. It exited 0, and the node
then grew: at once, or at its next start. The manual's next step emptied two of three voters, and the partition had no leader. Release 0.2.0 has the first way too.

**Cause.** The command took a leader that named no other member for done, and never asked it. A node names none until a replica has adopted its store. And a failed
enrolment stays in the store's memory, where the next checkpoint records it.

**Fix.** The command always asks the node, which first waits for an enrolment that is under way. If one has failed, the node enrols again with itself alone. A failed
`add-replicas` says that the growth may still begin.

**Test.** The script holds or fails the enrolment's rename. Its cases `held` and `failed` both show the fault without the fix. The tester's script exits 0 five times of five, and once with `failed`.

Script in CI: wrong/abandon-says-done-and-the-growth-goes-on

**What failed.** To take the mark back after the error was weighed and not built: the failed checkpoint may have reached the disk, and nothing else turns a replica's store into a lone one.
The script first waited for a path that `strace` does not print.

**Cost.** `--abandon` waits for a checkpoint, and fails at a lone node of 0.2.0, where it used to exit 0. Commits do no more work.
