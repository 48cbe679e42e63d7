# 1038. Files from before growth copied back save lost commits

Status: open
Found by: the tester of the fixes of leases

**Promise.** 912; guarantees.md: with no catalogue, "a node that was in a cluster notices a copy of its files". Only a volume rolled back block for block is excepted.
**Trigger.** 912's story, but the copy goes back into the existing directory (`find DIR -mindepth 1 -delete; cp -a COPY/. DIR`), as it must for a mount point.
**Seen.** It serves at once, gives the old value, and confirms a commit that is lost. 2 of 2. The control (the directory is replaced) holds.
**Cause (read).** `seat::is_copied` compares only the directory's inode, birth and disk. Every file has a new inode, which 985's manifest stamp already notices.

Expected to fail: lose/files-from-before-growth-copied-back-save-lost-commits
