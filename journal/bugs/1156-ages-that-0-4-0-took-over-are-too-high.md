# 1156. Ages that 0.4.0 took over are too high (the rest of 1059 and 1060)

Status: fixed
Found by: the fixer of 1059, by reasoning

**How it showed.** The partition of bug 1059 went through 0.4.0 on its way. A rule of 150 s then left 17 of 40 keys that were 24 s old.

**Cause.** Release 0.4.0 kept the made-up ages and the too wide loads of format 2, and wrote them in its own format.

**Fix.** Only commits from before 0.4.0 can have such ages, and a store records where they end: its first line begins there. At the upgrade from format 3, they become as old as the first commit after them, or new if there is none.
A load among them counts only for the ranges that it was the first or last to name. Backups are read in the same way.

**Test.** The two in `crates/tree/src/legacy/v3.rs`, and `lose/replica-keeps-ages-made-up-from-dates through-0.4`, on the four releases. The loads were not run on real ones.

**Cost.** Keys from before 0.4.0 expire late, by the age that they had when it took over. A store that began under 0.4.0 keeps every age.

**Wrong guesses.** That such a store has the same bytes as any other, so that every store's ages would have to start again. And that a peer on 0.4.0 could hand the ages back: a filter for that was built and removed, since such peers are refused.
