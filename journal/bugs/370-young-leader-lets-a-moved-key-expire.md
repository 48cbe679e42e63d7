# 370. `load` skips a renewed key if the leader has too low an age for it, and a later leader expires it early

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Two of a destination's nodes crashed just after a load, and one of them led afterward. It dumped `age_s` 0 for a key of 12 s, so a second `load` did not renew the key. When the
third node led, it deleted the key 10 s after its last write, under a rule of 20 s. The tester also saw a refilled node lead with age 0 for every key.

**Cause.** Each copy's age is a lower bound, and ages go only from leader to follower. `load` takes the leader's for an upper bound. It is bug 290 by another way in.

**Fix.** `load` puts every equal key again, with the lower of two ages: the destination's, and the dump's plus the time that has surely passed since. Both are lower bounds, and nothing is taken
for an upper one any more. A commit now carries the age of its youngest key, where it carried the floor of their step, so that reruns do not round an age down again and again.

**Test.** `moving::an_equal_key_is_put_again_however_young_it_seems` found the old version without the fix. `lose/young-leader-lets-a-moved-key-expire` held five times of five, and failed on the code before.
`the_same_dump_loaded_again_later_changes_nothing` asked for the same root after a rerun, and had to give that up until the fix of 454.

**What failed.** `load` was first built to renew every equal key with the dump's age. An old dump then made a young key older, which is an early expiry of its own, and that was undone.

Three ways to keep a rerun that writes nothing were weighed, and not built. Asking every copy misses one that is down. A lone store has one count, but it is in whole seconds on the wire and is thinned
over time, so it bounds nothing exactly. An identity made from the dump would show that a key's version is this very load's, but the commits of a rerun differ from the first run's, and receipts are forgotten.

**Cost.** Unless the fix of 454 spares it, a rerun writes every key again, needs the space for that, and shows in feeds. It took 1.3 s for 20,000 keys, against 1.4 s in bug 235. It lowers an age by any time that the answering node has lost, which delays that key's expiry.
