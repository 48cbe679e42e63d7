# 1815. `east` and `East` counted as two zones

Status: fixed
Found by: a trial as a new user

**How it showed.** `cluster grow` put two copies in the east, and the pool stopped with that zone.

**Cause.** Zones' names were compared as bytes.

**Fix.** `are_one_zone` ignores letter case and spaces. Topologies, `grow`, `add-partition`, `add-catalogue`, `add-replicas`, `replace`, `spare add` and `region add` refuse a second spelling, `--lead-in` takes either, and `status` calls such a pair of copies degraded.
A map that has both spellings already may go on using them, or it could never be mended.

**Test.** `a_growth_takes_two_spellings_for_one_zone`, and `a_new_zone_is_no_other_spelling_of_a_known_one`.

**Cost.** Two real zones cannot be named so.
