# 157. A `--full` backup could never end beside a schedule

Status: fixed
Found by: the tester of backups

**How it showed.** Each try copied the whole store, and failed because the schedule had taken its number.

**Cause.** A backup took its number at its start, and a try used only packs named for that number.

**Fix.** A full backup names its packs for a number far ahead, which no prune removes until a full backup at or past that number
is complete. When it is overtaken it goes on at the latest root with the same packs, up to 20 times. It fails if another full
backup finishes meanwhile.

**Test.** `a_full_backup_that_others_overtake_keeps_its_packs_through_their_prunes`. Without the fix: "finished first".
`stuck/full-backup-never-ends-beside-a-schedule` exits 0.

**What failed.** Keeping the packs under their first number is not safe: a prune may have chosen to remove them just before the
record is written.

**Cost.** 5e87bd0 restores such a backup, but lists its packs as an incomplete one and never prunes them.
