# 985. Copied store saves on unsynced files

Status: open
Found by: the tester of one store

**Promise.** P1: after any crash the store has the last returned root; "a root that a reopened store has reported is as safe".
**Trigger.** A closed store is moved (`mv`) to another volume, and started there. The manual moves a lone node by copying (failures.md), and names no `sync`; its `--recreate` step was not run here. A commit is saved. Power fails before the kernel's write-back (30 s by default).
**Seen.** 3 of 3, on ext4 with a journal: "manifests/...: it is not a whole manifest". The whole store is lost, with the commit that it had just confirmed. Control (`sync` after the move) 3 of 3.
**Cause.** `repair` (store/src/open/repair.rs) takes the manifest, pages, logs, tables and segments that it reads from the page cache for durable, and a commit syncs only its record. One `syncfs` at open, or before the first write, would do; it can be skipped when `lock` is known to be the same inode as in the last run.

Expected to fail: lose/copied-store-saves-on-unsynced-files
