# 3. A saved commit was lost when ext4 shut down or turned read-only during its sync

Status: fixed
Found by: the check from outside (`testing/promises --seed 90125`), and the tester who tried public bug reports

**How it showed.** A lone node gave a receipt while its ext4 was shut down or met an error. After a remount the store was one commit short.

**Cause.** While ext4 aborts its journal, `fdatasync` returns 0 for a block that was written into a hole and is then dropped.

**Fix.** A sync of a file or a directory counts only if the file system then starts a transaction (`disk/liveness.rs`). The probe is
`fremovexattr` of an attribute that is never set: it fails with EROFS or EIO from the moment of the abort, and otherwise changes nothing.
Every sync of the store goes through it, and so do those of votes, of the cluster's files and of backups to a folder.

**Test.** `lies::nothing_rests_on_a_sync_during_which_the_file_system_failed` lets each sync of a store's life lie in turn, and
`lies::a_directory_is_not_synced_if_its_file_system_failed_meanwhile` covers a manifest's name. Both fail without the probe.
On real ext4, `lose/saved-commit-lost-when-ext4-turns-read-only` held for 618 rounds and `lose/saved-commit-lost-when-ext4-shuts-down` for 600.

Script in CI: lose/saved-commit-lost-when-ext4-turns-read-only

**What failed.** The proposed probe, `fallocate` of a written block, was not used. From reading the kernel, it marks the inode so that each
next `fdatasync` commits the journal, and it cannot be made on a directory. With no Shardroot, 6 of 600 failures lost a block with no
probe and none of 600 with this one.

**Cost.** One system call for each sync of a file, and three for a directory. Speed was not measured.
