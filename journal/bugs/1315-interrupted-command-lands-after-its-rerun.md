# 1315. An interrupted `erase` lands after its rerun, and empties a restored group

Status: fixed
Found by: the tester of 0.5.0

**Promise.** P250, restore.md: the recipe for one group brings it back, and after a failure you "run it all again".

**Trigger.** The operator's network fails just as `erase` sends its commit. The operator interrupts the recipe, and the rerun ends before TCP's next retransmission.

**Seen.** 8 of 8: some 6 s after the rerun, the group is empty. On 0.5.0, `put`, `delete`, `apply`, `load --overwrite` and `retention set` each undid a later commit in the same way.

**Cause.** The kernel goes on sending a dead process's commit. Only its own client could have shut it out, and each command is a new client.

**Fix.** A command names its *task* when it opens a commit stream, and sends nothing until the node knows the stream. A later command with that task ends the earlier streams, also for commits that are already queued. `retention set --groups` is no commit of the caller's, so it holds for one edition of the pool's rules. [The decision](../control/reruns.md) has the other options.

**Test.** `reruns.rs` among the node's tests, with a seeded storm of killed runs and restarts. `a_change_for_an_earlier_edition_undoes_no_later_one`. The scripts `lose/interrupted-erase-lands-after-the-recipes-rerun` and `lose/interrupted-command-lands-after-its-rerun` show the fault on 0.5.0, and hold now.

**Cost.** One round trip for each stream of a command. Other clients send no task, and their commits take the same path as before. A leader of 0.5.0 ignores the task, so it still has the bug.
