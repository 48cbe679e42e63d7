# 230. A writable volume under a read-only tree could not be used

Status: fixed
Found by: the tester of the disk's and observers' fixes

**How it showed.** `--create`, `backup --to` and a fetch failed with "Read-only file system" if the folder was a mount point on a read-only mount.

**Cause.** The fix of bug 3. Making a store's directory syncs its parent, and the new probe then asked whether that took changes.

**Fix.** It asks the directory itself, which is on the file system of any name that was made.

**Test.** Only the script, which needs mounts. It holds.

Script in CI: stuck/volume-under-a-read-only-root

**Cost.** None.
