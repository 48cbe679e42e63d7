# 1143. A dump of groups fails on a bad inode of `watermark`

Status: fixed
Found by: the tester of the last fixes of moves

**How it showed.** With a bad inode on `watermark`, a dump of groups exited 1.

**Cause.** The fix of 1123 reads the stamp there, and only the mark's reader forgave a bad inode.

**Fix.** Both share that code.

**Test.** Script in CI: stuck/dump-of-groups-fails-on-a-bad-watermark

**Cost.** None.
