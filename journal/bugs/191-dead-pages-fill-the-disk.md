# 191. Dead manifest pages filled the disk

Status: fixed
Found by: the tester of the core

**How it showed.** A store of two keys had 440 MiB in `manifests/`, and refused puts. One client's page of 12 MiB was written at each checkpoint,
beside a small page that never changed again.

**Cause.** An unchanged page was shared for ever, and its whole file stayed for it.

**Fix.** Once the files are three times their live pages, and 1 MiB, a checkpoint shares nothing with those that are over half dead. That covers lists
of tables too.

**Test.** `crates/store/tests/dead_pages.rs`. Without the fix, 30 checkpoints of 0.9 MB left 28 MB. `stuck/dead-pages-fill-the-disk` holds, with 36
MiB after 70 rounds.

**What failed.** A rule for each file alone was considered. Long lists are shared from mostly dead files on purpose, so it would have written them at
nearly every checkpoint.

**Cost.** A checkpoint asks for the size of each file of pages, and now and then writes unchanged pages, fewer bytes than it frees. Not measured.
