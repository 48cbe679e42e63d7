# 259. An old disk that led and was killed at once blocked two sound members

Status: fixed
Found by: the tester of the membership's fixes

**How it showed.** After its restart there was no leader, and `force-recover` was refused by all three nodes.

**Cause.** It compared a rival's commit with its own last known commit. After a crash, nothing said that its election's entry was saved, and that
entry still outranked the true log.

**Fix.** A sole voter compares with the end of its log.

**Test.** Seeds 8 to 11 of `old_logs::one_that_has_led_does_not_outrank_members_that_start_after_it`, which failed without the fix. The reproduction holds.
`one_that_has_only_just_won_gives_way_to_members_that_need_its_vote` has the calls arrive before that entry is synced, and passed with no more change.

**What failed.** Nothing was tried before this.

**Cost.** None.

**Since.** An old disk [no longer leads](../control/catalogue.md), so this fix is gone. `old_logs::an_old_disk_of_a_sole_voter_never_leads` and its neighbours replace its test.
