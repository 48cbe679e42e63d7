# 1191. NEW with 1147's fix: a commit that was called a conflict is saved after a restore of a later backup

Status: open
Found by: the tester of the fixes of identities

**Promise.** 1115: a commit that was called a conflict or refused never runs. The manual names only crashes, restarts and elections, so this may count as a limit. But the backup is made *after* the verdict, and loses no commit.
**Trigger.** A bare identity's `add` fails on a quiet store, and its retry is told `conflict`. `backup`, `restore`, a later put, and a replay.
**Seen.** The replay is saved, over the later value. 2 of 2. The control (a real commit carries the listing) is refused. cec19030 says *unknown* in place of `conflict`.
**Cause.** Backups go by `seq`, and leave out a last record that has only listings.

**What was weighed.** Nothing was built. An observer reads only up to the record of the last returned `seq`, since it cannot know that a later one is saved. And a backup takes a store at the same root for unchanged.
A fix must have both go by the record's index. 1147's record was kept, since the bugs that it ends are worse: retries that never end, and earlier clients that get no conflict (1152).

Expected to fail: promise/conflict-runs-after-a-restore
