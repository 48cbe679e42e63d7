# 255. A prune with keys that may not delete destroyed backups

Status: fixed
Found by: the tester of the later fixes to backups

**How it showed.** It overwrote the old records, and then failed to remove their packs.

**Cause.** Nothing had shown that it may delete before it gave a backup up.

**Fix.** It first removes a name that no backup has, and stops if that is refused.

**Test.** `a_prune_with_keys_that_may_not_delete_gives_up_no_backup`, which fails without the fix: backup 1 is gone. The tester's script,
`promise/prune-without-delete-rights-ends-backups`, fails without it and exits 0 with it.

**Cost.** One more request for each prune.
