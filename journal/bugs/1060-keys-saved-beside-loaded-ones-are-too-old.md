# 1060. Keys that 0.2.0 saved beside loaded ones are too old

Status: fixed
Found by: a reading of the stated limits. It is what bug 15 left

**How it showed.** In the files of 0.2.0, two new keys were dumped as 30,000 days old, and a rule would have deleted them. The test of the upgrade excused that.

**Cause.** For each range of loaded keys, 0.2.0 kept only the first and last commit that named it. Every load between them was taken to have named it too.

**Fix.** At the upgrade from format 2, a load counts for a range only if the files say that it named it.

**Test.** `upgrade::a_lone_store_goes_on_with_its_data_receipts_ages_history_and_backups` no longer excuses those keys.

**Cost.** Other keys that 0.2.0 or 0.3.0 loaded in those commits count their age from the load, and so expire late.
Ages that 0.4.0 had already taken over are bug 1156.
