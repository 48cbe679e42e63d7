# 328. `load` took two partitions that were split from one store for the same

Status: fixed
Found by: the tester of the commands' fixes, from reading

**How it showed.** In a test, a move between them was refused as one in which nothing would move.

**Cause.** The fix for 27 named a store by its id and epoch, which `cluster init --renumber` gives to both.

**Fix.** A dump over the network names its partition too.

**Test.** `keys_move_between_partitions_that_were_split_from_one_store`. Without the fix the load is refused.

**Cost.** With `--dir` on either side, such a move still needs `--same-store`.
