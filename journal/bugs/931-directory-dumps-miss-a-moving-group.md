# 931. Directory dumps miss a moving group

Status: fixed
Found by: the tester of stated limits

**How it showed.** During a move, dumps of both directories with `--groups` exited with 0, were fresh, and lacked the group.

**Cause.** Between the seal and the take no store serves the range, and neither said so.

**Fix.** `Observed::entries` refuses to list all groups while a move to its store is in its last pass, which is the only one in which the source can have sealed. The first line of the dump names the positions that it covers.

**Test.** `a_store_does_not_list_its_groups_between_a_seal_and_its_take` reads the target's root just before the take.

**Cost.** Such a dump must be run again, or be given `--sealed`.

**Not chosen.** The source cannot refuse: its records do not say whether a sealed copy was taken, and it keeps that copy for long. To show sealed copies unasked would give old values to programs that do not compare tenures.

**What is left.** Two dumps are of two moments, which was bug 1131.
