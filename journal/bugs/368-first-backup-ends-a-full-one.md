# 368. An epoch's first backup made a running `--full` fail

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After a recreation, a `--full` backup exited 1 once an ordinary one had finished. Nothing was lost.

**Cause.** Since the fix for 288, a replica's first backup of an epoch counts as one after a purge, which gives up any unfinished
full backup. Release 0.2.0 fails the script too.

**Fix.** A full backup that has been given up starts over under a new name, and uses none of its old packs. To spare it would let
an interrupted one keep a purged value.

**Test.** `a_full_backup_that_another_has_given_up_starts_again_with_none_of_its_packs`. Without the fix it fails with "another
backup finished first". `promise/first-backup-ends-a-full-one` exits 0.

**Cost.** That backup copies the store twice, and its first copy stays until the next prune. So does the slower of two full
backups, which failed before.
