# 987. Hard linked copy commits into the original

Status: fixed
Found by: the tester of one store

**How it showed.** After `cp -al`, a `delete_range` that was committed to the copy was replayed by the original.

**Cause.** Segments and logs are written in place, and nothing looked at link counts.

**Fix.** Whoever takes the writer's lock first gives the directory its own copy of each shared file that could be written. A shared `lock` is replaced too, unless a writer holds it. [The options](../storage/copied-stores.md).

**Test.** `a_store_and_its_hard_linked_copy_leave_each_other_alone`.

**Cost.** One `stat` for each log and segment at an open. The first open after `cp -al` copies them, and fails, naming the link, if there is no room.
