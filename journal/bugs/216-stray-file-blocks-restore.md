# 216. An oddly named file stopped `cluster restore`

Status: fixed
Found by: the tester of the fixes to replication and backups

**How it showed.** A name that was not UTF-8, beside the places, failed the command.

**Cause.** The fix for 20 caused it: `object_store` fails a listing at any name that it cannot spell.

**Fix.** A folder is listed directly, and other names are passed over.

**Test.** `a_stray_file_beside_the_places_is_passed_over`, which fails without the fix. The tester's script exits 0.

**Cost.** None.
