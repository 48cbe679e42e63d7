# 428. `replace` beside a slow voter staked all on the node that was leaving

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** One voter was slow under load, and another was being replaced. If the old node was killed or stopped just as the new one had caught up,
there was no leader until it came back or a recovery was forced, in 5 runs of 5.

**Cause.** The second fix of 361 let the voters pass through the leader and the old node alone. A node looks healthy for up to 200 ms after its death.

**Fix.** That fix was undone, and 361 is open again.

**Test.** `progress::the_slow_voter_or_the_old_node_can_be_lost_as_the_new_one_catches_up`: with that fix no commit came, nor with that of 378. It also kills just as a vote is given up: without that it [had come to pass](../testing/blunted-tests.md) with this one. The reproduction holds.

**What failed.** The test of that fix had killed only the slow node.

**Cost.** Bug 361.
