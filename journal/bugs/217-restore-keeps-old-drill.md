# 217. `cluster restore` left a finished drill in place, with exit 0

Status: fixed
Found by: the tester of the fixes to replication and backups

**How it showed.** On machines that still ran last week's drill, it restored nothing and printed the old root.

**Cause.** The fix for 83 caused it: under another name, any root that the place still covered would do, whether or not the
earlier run had ended.

**Fix.** Only a partition that has not been created yet keeps an earlier root, and the command then warns of the later backup. A
finished drill is refused as other data.

**Test.** The end of `a_drill_that_is_run_again_keeps_the_root_that_it_had_restored`, which fails without the fix. The tester's
script exits 0.

**Cost.** None.
