# 1206. The rest of 1186: after a failed `add-partition`, every `erase` and `compact --group` fails

Status: fixed
Found by: the tester of the fixes of moves

**How it showed.** After an `add-partition` had failed, every `erase` and `compact --group` waited for the planned partition, and exited 1.

**Cause.** As 1186, whose fix covered only `ranges`.

**Fix.** Both use one list of the partitions that were created.

**Test.** `stuck/erase-fails-beside-a-planned-partition`.

**Cost.** None.

**What is left.** The clients' `partitions()` still lists a plan, whose number is taken.
