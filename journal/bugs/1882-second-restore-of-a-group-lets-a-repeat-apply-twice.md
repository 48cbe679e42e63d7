# 1882. After a group was restored twice, a repeat applied a second time

Status: fixed
Found by: the tester of the fixes of retries and holds

**How it showed.** A group was restored to too early a moment, and then to a later one. The repeat of a commit between the two was applied again. The fix of 1726 brought this, and no release had it.

**Cause.** The first restore deleted the commit's record for good, and a dump has none.

**Fix.** Each record or stub that goes leaves a *span* for eleven minutes: its value, and the `seq`s between which it counted. A later restore to one of those puts it back, with its first `seq`.

**Test.** `keyed::each_of_several_restores_leaves_the_keys_that_its_moment_had`, which goes back and forth six times. The script holds.

**Cost.** A key and a timer for each record that a restore takes back.
