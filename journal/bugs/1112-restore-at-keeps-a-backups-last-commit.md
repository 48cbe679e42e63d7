# 1112. `restore --at` can give a backup's last commit, though it was saved up to a second later

Status: open
Found by: the fixer of 1111

- **Promise:** P82.
- **Trigger:** the time is within a wait of under a second, and no later record in the same backup stamps that commit. From reading, also when the commits in flight reach back past the start of that backup's history, or past two of its runs (over 8 MiB).
- **Seen:** in a simulation, the restore has a commit that was saved 0.7 s after its time.
- **Cause:** [1111](1111-restore-at-keeps-a-commit-saved-just-after.md) 's fix, since taken back, went by the stamps in one backup's history.

**Weighed, and not built.** The image has a stamp for its last commit. But that is a follower's, or the time of the backup if the watermark had none yet. Going by it would drop a commit whose receipt came before the time,
from an ordinary backup made just after a write. To refuse would refuse those same restores. The next backup's history has the leader's stamp, if there is one and the store wrote again. That is the fix to try.

Expected to fail: `crates/backup/tests/backup/moments.rs::nor_is_one_that_is_the_last_of_its_backup`
