# 1182. Controller overtakes a move whose target is away

Status: fixed
Found by: the tester of the record

**Promise.** P121, P129.
**Trigger.** The lone target of an operator's move is down for 15 s, while its source is being retired.
**How it showed.** The group ends in partition 1, not 2, and the move is "cancelled: its range was reconciled after a recovery", with no recovery: 3 of 3. The control holds, and so did one pause of 30 s. Three copies were not tried.
**Cause.** By reading: `Pool::begin` takes a partition that does not answer for one with no rival move (`survey(..).await.ok()`).

**Fix.** The controller moves no range while a partition that is listed for it is silent. An operator still may.

**Test.** `races::the_controller_leaves_a_range_alone_that_a_silent_partition_may_be_taking`, and `promise/controller-overtakes-a-move-whose-target-is-away`.

**Cost.** A listing does not tell an incoming copy from one that lingers. So such a range also waits for a silent partition that it has just left.
