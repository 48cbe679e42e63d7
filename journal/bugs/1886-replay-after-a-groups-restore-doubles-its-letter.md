# 1886. After one group was restored, a late replay delivered its letter twice

Status: fixed
Found by: the tester of the fixes of retries and holds

**How it showed.** A keyed commit with a letter was taken back by its group's restore, and replayed over eleven minutes after it was first saved. The debit was 1, and the credit 2.

**Cause.** A keyed letter was a double only if its time was near its stub's. A partition's restore can set that clock back, but a group's does not.

**Fix.** A group's restore notes the `seq`s that it takes back, and a keyed letter leaves its id in a second stub. A courier that meets such a stub reads the note, and drops the letter if the first one's commit was taken back. Only the last restore is noted, so after several an earlier one's late replay was still delivered, until [the records of loads](../groups/replays-after-loads.md) took the note's place.

**Test.** `keyed::a_late_replay_after_its_groups_restore_sends_no_letter_again`, which also uses the key again twice. The script takes 11.5 minutes, so CI leaves it out.

**Cost.** 40 bytes more for each keyed letter, for a week, and one small key for each group that was ever restored.
