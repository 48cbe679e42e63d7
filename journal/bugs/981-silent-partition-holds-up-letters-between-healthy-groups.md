# 981. A silent partition holds up letters between healthy groups

Status: fixed
Found by: the tester of the record

**How it showed.** With 600 outboxes for a paused partition, a letter within the healthy one took 23 s.

**Cause.** One queue and 256 couriers served all receivers, and each call to the silent partition held one for 15 s.

**Fix.** Each receiving partition has a line, and gets a courier only while it holds fewer than are free. After a failure one call at a time probes it. The letter now takes 0.03 s.

**Test.** `partitions_that_give_nothing_back_leave_some_for_the_next`, and promise/silent-partition-holds-up-letters-between-healthy-groups.

**Cost.** Each silent partition halves the couriers that are left, until its calls have failed.
