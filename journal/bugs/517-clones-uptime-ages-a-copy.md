# 517. A clone's uptime aged a store that was copied or restored to it

Status: fixed
Found by: the review of 0.3.0, in what the manual admitted

**How it showed.** Clones of a running machine share a boot id. If one has run ten days longer, with no time service, both its clocks agree that a manifest from the other is ten days old.

**Cause.** Bug 471 held that no store can tell such a copy from its own, since the bytes are the same. The file is not: the kernel sets its time of change, and no copy carries that along.

**Fix.** A pause counts for no longer than the manifest's file has been unchanged. That one rule covers copies and restores. An image now has the ages of the moment
when it is taken, so a backup keeps the time that its store was idle. `load` made the same guess from the clock in a dump's first line, and now counts only its own running time.

**Test.** `clocks::the_uptime_of_a_clone_does_not_age_a_store_that_is_copied_or_restored_to_it` in `crates/backup` fails without the fix.

**What failed.** The first plan kept the directory's inode and time of birth in the manifest. Clones share those too, and `rsync` into the clone's directory keeps them.

**What was left.** A volume that is moved block for block keeps its files' times: bug 1058.

**Cost.** Expiry is later by the time that a backup waited to be restored, now also on its own machine, and by the idle time before a `chown` of the directory.
