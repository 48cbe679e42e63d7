# 1238. After a neighbour's move, the look-up of an unknown commit never gets a verdict

Status: open
Found by: the tester of the clients

**Promise.** P333: `commit(commit, error.identity)` on any client finds out what happened.

**Trigger.** A Python commit with a bare identity times out while its range gets a new tenure on the same copy, since another group of that range moves. The script slows the source's syncs to widen that moment.

**Seen.** 3 of 3 on fd5f8b51, and the control holds 2 of 2. On a quiet pool that serves the group, the look-up runs out of time, with "no partition served this group".

**Cause.** By reading, that of wrong/old-answer-moved-lets-a-commit-pass-a-later-one, through the project's own client. The commit was placed under the old deed, so the store turned it away. `outcome` in crates/store/src/pipeline/outcome.rs keeps that `moved` for a bare identity. `recall` gives it to each look-up under the new tenure, so the router seeks again.

Expected to fail: stuck/look-up-is-told-moved-after-a-neighbours-move
