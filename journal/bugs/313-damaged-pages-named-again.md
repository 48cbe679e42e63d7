# 313. A lone node went on naming a damaged file of pages, and then did not open

Status: fixed
Found by: the testers of the core and of the disk's fixes, as leads

**How it showed.** The `.pages` files were emptied under a running node. It saved a commit, made a checkpoint and stopped. No command could then open
the store. 5e87bd0 does the same.

**Cause.** A checkpoint shares unchanged pages with the last manifest without a look at them, though the store has them all in memory. Nothing
came of a report of such damage either.

**Fix.** A checkpoint shares nothing with a file that is too short; it asked for the sizes already. Once the scrub or a reader reports damage to a
manifest or its pages, the next checkpoint writes them all again. A close reads them, and does the same.

**Test.** The first three tests of `damaged_pages` in the simulator's `store` suite fail without the fix. The case above opens, after a stop and after a kill.

**What failed.** Checking the shared pages at each checkpoint was not built. It would read every shard's state each time, which promise 4 forbids, and
damage after the last checkpoint would do the same harm.

**Second fix.** Damage just before a crash, or to a closed store, is found by nothing in time. So each of those files now has [a twin](../storage/twins.md).
`damaged_pages::a_store_that_crashes_opens_though_nothing_had_found_the_damage` was the expected failure. `lose/one-bit-closes-every-shard` shows the fault in 0.3.0, and holds.
