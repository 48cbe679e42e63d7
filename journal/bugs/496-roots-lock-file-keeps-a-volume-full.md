# 496. After root's `--full` backup, the owner's did not give its room back

Status: fixed
Found by: the tester of the clients' and backups' fixes
Last fix tried by: the tester of the closing fixes, who ran it

**How it showed.** A `--full` that filled the volume kept its packs, and the next backup failed, if root had made the place's first `--full`. The fix of 478 caused it.

**Cause.** `full.lock` stayed root's, and an exclusive lock needs a file that is open for writing.

**Fix.** Whoever makes the file gives it the folder's owner, group and write bits, as far as they may. The manual says who must be able to write it.

**Test.** The tester's script showed the fault without the fix, and exits 0 three times of three with it.

Script in CI: stuck/roots-lock-file-keeps-a-volume-full

**What failed.** Nothing. Only a file that the backup itself has just made is given away, so no link can turn root's `chown` on another.

**Cost.** One more call for each lock.
