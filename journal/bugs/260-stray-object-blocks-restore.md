# 260. In a bucket, a stray object stopped `cluster restore`

Status: fixed
Found by: the tester of the later fixes to backups

**How it showed.** A key with two slashes in a row, beside the places, failed the command.

**Cause.** The fix for 20 caused it, and the one for 216 mended only folders: `object_store` fails a listing at one name that it
cannot parse.

**Fix.** After that error the places are probed by number, until 32 in a row have no lease.

**Test.** The tester's script fails without the fix, and exits 0 with it.

Script in CI: stuck/stray-object-blocks-cluster-restore

**Cost.** A request for each number, only then.
