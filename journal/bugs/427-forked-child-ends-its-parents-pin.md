# 427. A forked child that dropped an observer's snapshot ended its parent's pin

Status: fixed
Found by: the tester of the core, as a lead

**How it showed.** In a test that forks. The node could then remove what the parent was still reading, which gives it an error.

**Cause.** A handle unlocks as it is dropped, and a child shares its parent's locks.

**Fix.** Only the process that took the lock does that.

**Test.** `disk::os::tests::a_child_that_drops_a_pin_leaves_it_to_its_parent` fails without the fix.

**Cost.** None.
