# 985. Copied store saves on unsynced files

Status: fixed
Found by: the tester of one store

**How it showed.** A closed store was moved to another volume and saved a commit there. After a power loss within the kernel's 30 s, the whole store was gone.

**Cause.** An open took the files that it read from the page cache for durable.

**Fix.** Whoever takes the writer's lock syncs the whole store and the names that lead to it, unless its newest manifest was written in this directory. [The options](../storage/copied-stores.md).

**Test.** `a_store_that_was_just_copied_keeps_what_it_saves_through_a_power_loss`.

**Cost.** Until its first checkpoint, a copy or an earlier release's store waits for that sync at each open. So does every store on a file system whose times have no nanoseconds.
