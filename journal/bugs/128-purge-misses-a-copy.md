# 128. A purge exited 0 while a copy that was added or rebuilt meanwhile had the value

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The new copy had been filled from one whose purge had not ended.

**Cause.** The client listed the members once, and took each answer as final.

**Fix.** It notes each copy's fence before its purge. Afterward it asks the leader for the members, and purges again each that is new or has another
fence. One that does not serve, or still changes after four rounds, is reported as not purged.

**Test.** `a_copy_that_is_added_meanwhile_is_purged_too` and `a_copy_that_is_filled_again_after_its_part_is_purged_again` failed without the fix.
`secure/purge-misses-a-new-copy` and `secure/purge-misses-a-rebuilt-copy` exit 0, five times in a row.

**Cost.** A restart or an election during a purge has that node purged twice.
