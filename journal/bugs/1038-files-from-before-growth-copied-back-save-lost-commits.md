# 1038. Files from before growth copied back save lost commits

Status: fixed
Found by: the tester of the fixes of leases

**How it showed.** As 912, but the copy went back into the existing directory, as it must for a mount point. The node served at once, gave an old value, and confirmed a commit that was lost.

**Cause.** The seat named only the directory's inode, time of birth and disk.

**Fix.** It names its own file too, and a growth first writes it to a new one. So an earlier seat is always in a file that it does not name, whether it is copied beside the present one or over it.

**Test.** `fleet::growth::with_no_catalogue_files_from_before_a_growth_that_are_copied_back_wait_too`, and `lose/files-from-before-growth-copied-back-save-lost-commits`.

**Not chosen.** The manifest's stamp of 985 reads any doubt as a copy. On a file system with no nanoseconds, every restart would need an operator.

**Cost.** Two syncs in a growth. A tool that rewrites `member` makes a lone node with no catalogue wait for one `confirm`.
[Hard links to the old files](../testing/limits.md#a-lone-nodes-disk-from-before-its-growth) are those very files, and pass.
