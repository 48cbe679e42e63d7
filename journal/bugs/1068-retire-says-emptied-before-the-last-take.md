# 1068. `cluster retire` says `emptied` while the partition has a range's only complete copy

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** The last range's target died between the seal and the take, and `cluster retire` said `emptied`. With that node off, the group was not served.

**Cause.** A sealed range is not served, and only targets that answer tell of moves.

**Fix.** A retiring partition counts one range as left while it has any copy that no partition is seen to serve.

**Test.** `wrong/retire-says-emptied-before-the-last-take`.

**Cost.** The command also waits while the target of an earlier move is down, if that copy still lingers.
