# 1118. A plain partition beside a pool takes its place over before the catalogue exists (1066 by another way)

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** restore.md: "The destination stays as it was until every partition exists, with a pool's catalogue".
**Trigger.** A cluster with a pooled and a plain partition. `cluster restore --at` is interrupted at the catalogue, and started over on empty directories with no `--at`. No client commits.
**Seen.** The second run asks for `--accept-data-loss`, naming only partition 0, which loses nothing. With it, it exits 0 and the plain partition, of which nothing was said, has the abandoned time: ['new', 'old'], 2 of 2. The control holds.
**Cause.** In `check_restore_stands`, a plain partition's `is_whole` is true while the map has no catalogue yet.

Expected to fail: lose/plain-partition-beside-a-pool-keeps-an-abandoned-time
