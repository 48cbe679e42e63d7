# 1816. Under a hold the manual's recipe could delete no message

Status: fixed
Found by: a trial as a new user

**How it showed.** Its `delete` was refused with "the group is under a legal hold", for every user of the workspace.

**Cause.** The recipe deletes two prefixes, and a hold refused every range delete.

**Fix.** Range deletes and expiries preserve what they end: see [Holds that users cannot tell](../groups/holds-that-users-cannot-tell.md). That also mends "Expiring one conversation". The recipe that restores one group still cannot erase a held one, and now says what to do.

**Test.** `a_range_delete_and_an_expiry_preserve_just_what_they_end` and the next in `testing/groups-sim/tests/storms/legal.rs`, and `test_the_chat_recipes_work_together_with_holds_rules_and_timers` in `python/tests/test_manual.py`. The storm of holds now demands that those operations lose no value, where it demanded their refusal. The script of bug 1641 now deletes 35 MiB, and expects a conflict.

**Cost.** See that entry.
