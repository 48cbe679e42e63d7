# 402. `prune` gave up older backups for a newest that could not be read

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, `--keep 1` removed the only sound backup, though the place refused a pack of the newest.

**Cause.** It looked for the newest's packs only in a listing, and a refused pack is listed.

**Fix.** Before it removes a backup, it reads the first byte of each pack that the newest needs and that is later than the oldest.

**Test.** `a_prune_gives_up_no_backup_for_a_newest_whose_pack_is_refused`, for each such pack. Without the fix the prune succeeds.

**What failed.** Reading on a pool of `rayon` hung a test that prunes from inside another pool. Reading as one stream missed the
retries after a broken connection.

**Cost.** One request for each of those packs, eight at a time. Not measured. A dry run does not make them.
