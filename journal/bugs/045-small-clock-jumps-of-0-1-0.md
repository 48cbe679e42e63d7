# 45. Small clock jumps that 0.1.0 recorded hasten expiry after the upgrade

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Twenty jumps of 8 s made a rule of 100 s delete keys of 4 s.

**Cause.** 0.1.0 kept only dates. A gap between two of them that is under 10 s, or 3% of its age, was taken for time that passed.

**First fix.** What 0.1.0 saved counts as new at the upgrade, for all that goes by age: rules, `seq_older_than`, a dump's ages, history and `prune`.
Only `seq_at`, whose caller asks by a date, still goes by those dates. The stopwatch of such a store starts at a fixed high number, which
tells the two kinds of point apart with no new field.

**Test.** The script
`lose/old-clock-jumps-hasten-expiry` runs the real 0.1.0 under a jumping clock. Before the fix a rule of 100 s left 12 of 20 keys of 6 s, and now it leaves all.

**What failed.** `seq_at` was made as strict, and built. In that script it then gave 0 for a date in the middle of the store's life, as it would for any date before
the upgrade until as long again had passed. `seq_at` is the only way that a program of 0.1.0 can expire, so every such program would stop deleting, in
silence, for a whole period, also under a clock that was always right. That was undone.

No answer by date can be right in both cases. Commits 9 s apart under a right clock, and commits 1 s apart under one that gains 8 s after each, leave the same
bytes. For the first, `SeqAt` may be early by only a second or 2%. For the second, that answer is late.

**Second fix.** That rules out an answer, and not a refusal. `SeqAt` is now invalid where only those dates would make its answer later. The error names the `seq` that they give, and `from_history` returns it.
The library's `Store::seq_at` cannot fail, so it gives the early answer, and `seq_trusting_dates` the other. One field says which commits have no counted ages. The made-up ages, and their second list between replicas, are deleted.

A store that 0.2.0 had upgraded was thought to have no mark, so the cure seemed to be to restart every store's ages. It has one: 0.2.0 set its stopwatch to the last date, 57 years, and any other starts at 0.
Only those stores count as new again. A replica that replayed such a store from its very first commit has no mark: bug 1059.

**Test.** `no_age_that_a_release_made_up_from_dates_is_kept`, and `a_date_among_its_commits_is_refused_unless_dates_are_trusted` on the files of 0.1.0. The script now goes through 0.2.0 too, and asks for the refusal.

**Cost.** After such an upgrade, a rule deletes none of the older keys, and `prune --keep-within` none of the older backups, until its age has passed once.
