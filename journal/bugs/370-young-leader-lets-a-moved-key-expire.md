# 370. `load` skips a renewed key if the leader has too low an age for it, and a later leader expires it early

Status: open
Found by: the tester of the operator's tools

**How it showed.** Two of a destination's nodes crashed just after a load, and one of them led afterward. It dumped `age_s` 0 for a key of 12 s, so a second `load` did not renew the key. When the
third node led, it deleted the key 10 s after its last write, under a rule of 20 s. The tester also saw a refilled node lead with age 0 for every key.

**Cause.** Each copy's age is a lower bound, and ages go only from leader to follower. `load` takes the leader's for an upper bound. It is bug 290 by another way in.

**Fix.** None.

**Test.** `lose/young-leader-lets-a-moved-key-expire` exits 1.

**What failed.** `load` was built to renew every equal key. The script then held, but `moving::a_second_load_makes_an_equal_key_younger_and_never_older` failed: an old dump made a young key older, which is
an early expiry of its own. `moving::the_same_dump_loaded_again_later_changes_nothing` failed too. It was undone.

Two ways are left, and the bug was found too late to try them. `load` could renew with the lower of the two ages, which gives up a rerun that changes nothing. Or a new leader could ask its followers for their ages,
which would not cover a copy that is down.

**Cost.** None.

Known issue: if a destination's leader has lost time in a crash, or was just refilled, a second `load` may not renew a key that was rewritten with the same value, and another copy then expires it early by that time. Make the second load from a dump without ages, which renews every key.

Expected to fail: lose/young-leader-lets-a-moved-key-expire (race)
