# 1972. A replay after a group's restore doubled a letter that 0.6.0 had posted

Status: fixed
Found by: a tester of the fixes

**How it showed.** Release 0.6.0 saved a keyed commit with a letter. After the upgrade its sender was restored, and the commit replayed. The debit was 1, and the credit 2.

**Cause.** The restore ended the key, though that release leaves no stub for a keyed letter, as a leader or as a courier.

**Fix.** From level 6 on a record ends in a mark. A restore ends only those, and puts any other in doubt. The `seq` at which the level rose would not do, since a record moves between stores.

**Test.** `keyed::no_restore_ends_a_key_whose_letters_may_have_left_no_stubs`. `wrong/replay-of-an-old-releases-commit-doubles-its-letter` holds.

**Cost.** One byte in each record. For eleven minutes after an upgrade, such a replay is *unknown* even if it has no letter.
