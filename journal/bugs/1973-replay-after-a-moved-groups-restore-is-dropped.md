# 1973. After the restore of a group that had just moved, a replay got 200 and applied nothing

Status: fixed
Found by: a tester of the fixes

**How it showed.** The newest backups had the group only in its sealed copy, on a busy source. That dump was loaded, and the replay of a commit that the target had saved got its old receipt.

**Cause.** `load` took the root's `seq` for the group's. The source's went on after the seal, and passed those of the target.

**Fix.** The dump of a sealed copy says `sealed_at`, which every later commit of the group passes, and `load` goes by that.
Two other dumps have no place in the group's history: that of a copy which lost a reconcile, and one whose `seq` is beyond the store's, as a drill's is. Their loads put the group's keys in doubt.

**What stays.** A dump of a namesake in another cluster is believed if its `seq` is lower.

**Test.** `keyed::a_dump_of_another_history_puts_every_key_in_doubt`. Script in CI: wrong/replay-after-a-moved-groups-restore-is-dropped

**Cost.** A field in such a dump's first line.
