# 1017. A directory's dump drops letters that arrive meanwhile

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** `dump --dir --groups` exited with 0, and had 99,787 of 100,000 coins.

**Cause.** The fix of 904 waited on later roots for the letters, and printed the first, where receivers in the same dump lacked them.

**Fix.** It takes new roots until one has no letter waiting for a group that it shows, or fails.

**Test.** `a_dump_of_a_directory_has_the_letters_between_its_groups`.

**Cost.** Under steady letters it needs `--without-letters`.
