# 138. `restore --at` can give a commit that was saved after that time

Status: open
Found by: the tester of backups

**How it showed.** A delete that waited 8 s for a majority was in the restore to the middle of that wait.

**Cause.** A root is dated by when its batch was made. No record says when it was saved, since that is known only after the record
is written.

**Fix.** None.

**Test.** `wrong/restore-at-gives-a-root-saved-later` still exits 1.

**What failed.** Nothing was built. The records cannot decide it. Take a follower that is paused while one last commit is made. In
one run the other follower saves that commit at once, and in another it is paused too. The first follower ends with the same
records in both, yet a restore to a time in the pause must have the commit in one and lack it in the other. Three ways round were
weighed. A later batch's `returned_seq` is only a lower bound after an election, so it would drop a quiet store's last commit. A
copy's own ages say when it saw the commit, which is also late after any crash or catch-up: to go by them gives early roots in
silence, and to refuse by them blocks `cluster restore --at` just when it is needed. What is left is for the leader to write a
second record once a slow commit is saved, which changes the format and breaks the rule of one record for a commit.

**Cost.** None.

Known issue: `restore --at TIME` can include a commit that was sent before TIME and saved after it, as during a lost majority or a stalled disk. To leave out a commit, restore to a time before it was sent, or use `--seq`.

Expected to fail: wrong/restore-at-gives-a-root-saved-later
