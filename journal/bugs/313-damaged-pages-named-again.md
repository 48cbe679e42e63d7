# 313. A lone node went on naming a damaged file of pages, and then did not open

Status: fixed
Found by: the testers of the core and of the disk's fixes, as leads

**How it showed.** The `.pages` files were emptied under a running node. It saved a commit, made a checkpoint and stopped. No command could then open
the store. 5e87bd0 does the same.

**Cause.** A checkpoint shares unchanged pages with the last manifest without a look at them, though the store has them all in memory. Nothing
came of a report of such damage either.

**Fix.** A checkpoint shares nothing with a file that is too short; it asked for the sizes already. Once the scrub or a reader reports damage to a
manifest or its pages, the next checkpoint writes them all again. A close reads them, and does the same.

**Test.** The three tests of `damaged_pages` in the simulator's `store` suite fail without the fix. The case above opens, after a stop and after a kill.

**Cost.** A close reads the catalog once. Not measured. A node that crashes before any of this has found the damage still does not open.
