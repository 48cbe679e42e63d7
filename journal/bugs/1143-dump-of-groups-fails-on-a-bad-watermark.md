# 1143. REGRESSION of 1123: a dump of groups fails on a bad inode of `watermark`

Status: open
Found by: the tester of the fixes of moves

**Promise.** Bug 436: "Readers take a `watermark` with a bad inode for no node, so the store can be read and backed up."
**Trigger.** That inode is bad, and no node is live. The store needs no letters.
**Seen.** After: 3 of 3 exit 1, "watermark is damaged". Before: 0 of 2. The control holds. `--without-letters` works.
**Cause.** The dump now calls `all_saved`, whose `watermark::stamp(..)?` (crates/store/src/observer/mod.rs:296) does not forgive an unreadable file as `watermark::read` does.

Expected to fail: stuck/dump-of-groups-fails-on-a-bad-watermark
