# 601. `verify` passes a store whose observers read a damaged file

Status: fixed
Found by: a reading of the code

**How it showed.** After an expiry, a table that only the last returned root needed was damaged. `get --dir` failed, and `verify` exited 0.

**Cause.** `verify` checked the manifest in force, and not the [older one that is kept for observers](../commits/unreturned.md).

**Fix.** `audit::verify_kept` checks that manifest, and those of its files that the one in force does not name. It is apart from `audit::verify`, since
the remedy differs: any commit ends the need for those files, and a restore would lose data for nothing.

**Test.** `unreturned::kept::an_audit_names_damage_to_a_file_that_only_it_needs` also asserts that `audit::verify` alone names nothing. `promise/verify-skips-what-observers-read` holds.
