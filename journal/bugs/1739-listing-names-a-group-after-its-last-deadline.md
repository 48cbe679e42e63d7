# 1739. The listing named a group after its last key's deadline

Status: fixed
Found by: the tester of the stated limits

**How it showed.** During a flood of timers, `groups` named a group a second after its last deadline.

**Cause.** Listings had no bar. `lanes`, dumps and snapshots waited only by accident, because their clients first made a read of nothing.

**Fix.** The key that a listing's seek finds must pass its group's bar. A group's dump and snapshot wait for its late timers themselves, and the pool's snapshot leaves their keys out. A read of nothing has no bar, which mends bug 1794.

**Test.** `a_late_timer_holds_up_only_its_key_and_a_stale_read_leaves_that_out` has the bar, and wrong/listing-names-a-group-after-its-last-deadline the listings.

**Cost.** A group with late timers can hold up its page of `groups`. A held group's dump still shows a root as it is, since its export must work while a full disk stalls its timers.
