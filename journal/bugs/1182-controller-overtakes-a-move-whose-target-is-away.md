# 1182. Controller overtakes a move whose target is away

Status: open
Found by: the tester of the record

**Promise.** P121, P129.
**Trigger.** The lone target of an operator's move is down for 15 s, while its source is being retired.
**Seen.** The group ends in partition 1, not 2, and the move is "cancelled: its range was reconciled after a recovery", with no recovery: 3 of 3. The control holds, and so did one pause of 30 s. Three copies were not tried.
**Cause.** By reading: `Pool::begin` takes a partition that does not answer for one with no rival move (`survey(..).await.ok()`).

Expected to fail: promise/controller-overtakes-a-move-whose-target-is-away
