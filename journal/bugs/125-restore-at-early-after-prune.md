# 125. After a prune, `restore --at` could be days early

Status: fixed
Found by: the tester of backups

**How it showed.** For a time before a restore, it gave the restored root, once the earlier line had been pruned.

**Cause.** A line's first root seemed to have been current since its last commit. Only a record of the earlier line cast doubt on
that.

**Fix.** Each record's trailer says when its line began, and up to which `seq` it may have inherited commits. Those never answer
for an earlier time. A record with no trailer, in any line but the first, is taken to have begun its line.

**Test.** `a_restored_root_does_not_answer_for_a_time_before_its_restore`. Without the fix it gives `seq` 3 for 4.
`wrong/restore-at-is-early-after-a-prune` exits 0.

**Cost.** A few dozen bytes after each record, which 5e87bd0 passes over.
