# 15. A backdate aged its commit's keys outside its range

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A new key that was put beside moved ones was dumped as 40 days old, and a rule of 30 days deleted it.

**Cause.** A key's age went by its version alone. Retention read the ranges of all loads, so another commit's range could reach
the key. A range also stood for every commit between the first and the last that named it.

**Fix.** A key is backdated only if its own commit named a range that has it. Each range notes the loads that did not name it. The
list is also limited to 8 MiB.

**Test.** `rules::a_backdate_ages_only_the_keys_in_its_own_commits_ranges`. On the old code the new key was deleted.
`lose/backdate-ages-other-keys` holds.

**What failed.** The first fix began a new entry after each load that skipped a range, which caused bug 210.

**Cost.** `KeyAges::of` no longer adds a backdate; `of_entry` does. Ranges that an earlier release stored stay as wide as they were.
