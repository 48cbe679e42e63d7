# 45. Small clock jumps that 0.1.0 recorded hasten expiry after the upgrade

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** Twenty jumps of 8 s made a rule of 100 s delete keys of 4 s.

**Cause.** 0.1.0 kept only dates. A gap between two of them that is under 10 s, or 3% of its age, was taken for time that passed.

**Fix.** What 0.1.0 saved counts as new at the upgrade, for all that goes by age: rules, `seq_older_than`, a dump's ages, history and `prune`.
Only `seq_at`, whose caller asks by a date, still goes by those dates. The stopwatch of such a store starts at a fixed high number, which
tells the two kinds of point apart with no new field.

**Test.** `catalog::ages::tests::small_jumps_of_the_clock_make_no_commit_older` was the expected failure. The new script
`lose/old-clock-jumps-hasten-expiry` runs the real 0.1.0 under a jumping clock. Before the fix a rule of 100 s left 12 of 20 keys of 6 s, and now it leaves all.

**What failed.** `seq_at` was made as strict, and built. In that script it then gave 0 for a date in the middle of the store's life, as it would for any date before
the upgrade until as long again had passed. `seq_at` is the only way that a program of 0.1.0 can expire, so every such program would stop deleting, in
silence, for a whole period, also under a clock that was always right. That was undone.

No answer by date can be right in both cases. Commits 9 s apart under a right clock, and commits 1 s apart under one that gains 8 s after each, leave the same
bytes. For the first, `SeqAt` may be early by only a second or 2%. For the second, that answer is late.

A store that 0.2.0 has upgraded keeps the ages that it was given then, since nothing marks them.

**Cost.** After an upgrade from 0.1.0, a rule deletes none of the older keys, and `prune --keep-within` none of the older backups, until its age has passed once.

Known issue: if a machine's clock jumped forward in small steps while it ran 0.1.0, `seq_at` for a date before the upgrade can be late by their sum. Expire by a rule or by `seq_older_than`, which count those commits as new, unless 0.2.0 made the upgrade.

Expected to fail: crates/store/src/catalog/ages.rs::small_jumps_of_the_clock_make_no_answer_by_date_late
