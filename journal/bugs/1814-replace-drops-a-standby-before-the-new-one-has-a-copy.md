# 1814. `cluster replace` dropped a healthy standby before the new one had anything

Status: fixed
Found by: the tester of regions

**How it showed.** Three standbys were replaced by slow machines, and home was lost meanwhile. No member in the west had data, so neither a takeover nor a forced recovery could run.

**Cause.** A leaving member was removed as soon as it had no vote, and a standby never has one.

**Fix.** A leaving standby stays until the successors keep pace, or it is away while two others do ([1893](1893-link-failure-drops-the-standbys-that-are-being-replaced.md)). It counts for a takeover until then, and not for a switch, which would drop it at once.

**Test.** `a_standby_stays_until_its_successor_keeps_pace_or_two_others_outlive_it`, and `standbys_that_are_being_replaced_take_over_and_all_know_from_which_commit`.

**Cost.** The link carries a fourth copy of each commit during a replacement.
