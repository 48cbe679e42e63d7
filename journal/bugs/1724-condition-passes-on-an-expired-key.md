# 1724. A condition passed on a key seconds after its deadline

Status: fixed
Found by: the tester of timers and holds

**How it showed.** Behind half a million late timers, a commit redeemed a one-time code three seconds after its deadline. By reading, an `add` counted on from an expired counter, and a late timer deleted a fresh put.

**Cause.** Only reads waited for late timers.

**Fix.** The order stage looks at the mark of each key that a commit reads or writes. If that is due, it first orders the expiry as a commit of its own, with the other keys that were set with it.
Waiting was weighed. A parked commit holds up its whole stream, which has other groups' commits, for as long as the flood lasts.

**Test.** `a_commit_that_meets_a_late_timer_goes_just_after_its_delete`, the model's test of bug 1703, and wrong/condition-passes-on-an-expired-key.

**Cost.** One look-up for each such key, in a shard that has had a timer.
