# 323. A rerun of `cluster init` advised emptying a healthy partition

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The partition had formed after the command was killed, and its founder had been filled again after losing its
disk.

**Cause.** The refusal of 269 went by one node's map, and by the founder's flag alone.

**Fix.** That of 324. And the advice is not given while any node has a log: the command waits for that one.

**Test.** The end of `a_partition_whose_founder_lost_its_disk_is_not_founded_again`. Without the second part it gets the advice. The tester's script exits 0.

**Cost.** None.
