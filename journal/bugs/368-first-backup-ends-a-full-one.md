# 368. An epoch's first backup makes a running `--full` fail

Status: open
Found by: the tester of the operator's tools

**How it showed.** After a recreation, a `--full` backup exited 1 once an ordinary one had finished. Nothing was lost.

**Cause.** Since the fix for 288, a replica's first backup of an epoch counts as one after a purge, which gives up any unfinished
full backup. Release 0.2.0 fails the script too.

**What failed.** No fix was tried. To spare the full backup would let an interrupted one keep a purged value. Left to try: have it
start over under a new name.

Known issue: A `backup --full` fails with "another backup finished first" if the first backup of a place or of a new epoch, or the first after a purge, ends while it runs. Run it again.

Expected to fail: promise/first-backup-ends-a-full-one (race)
