# 1787. A takeover said to recover the catalogue, and then could not run

Status: fixed
Found by: the tester of regions

**How it showed.** After that recovery it failed, and asked for an `--off` that `region switch` did not have.

**Cause.** A recovered catalogue has no lists, and the leaders that would repeat them are gone. Without its list, a survivor cannot tell that it is still a member, whose silence ends the others' lease.

**Fix.** `region switch` takes `--off`, with nodes or the old region's name. It asks for that before it gives any order. A longer wait would not do, since a partition that has dropped these standbys renews its lease without them.

**Test.** `a_takeover_after_the_catalogue_s_recovery_takes_the_word_that_home_is_off`.

**Cost.** One flag. Standbys of 0.6.0 pass over it, and refuse as before.
