# 1106. Copy from before the upgrade saves lost commits

Status: open
Found by: the tester of the fixes of store

**Left by 912 and 1038.** Promise: a lone node notices a copy of its files. journal/limits.md says what is left needs "the very inodes"; this does not.
Trigger: no catalogue; `cp -r` of a lone node's directory just before the upgrade from 0.4.0; upgrade; growth; a start on the copy with the peers down.
Seen: it serves at once, gives an old value, and confirms a commit that the partition lacks. 2 of 2; the same on ci2. The control (copy made after the upgrade) holds.
Cause: the seat that /work/w/old/shardroot-0.4.0 writes has no `home`, and `seat::is_copied` then says false.
A fix costs one `confirm` at the upgrade of a lone node with no catalogue. Cheaper, though not airtight: a copied `member` mostly has a time of birth well after its store's own dates, or after its mtime.

Expected to fail: lose/copy-from-before-the-upgrade-saves-lost-commits
