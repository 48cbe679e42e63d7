# 1131. Dumps of two directories both miss a group that moves between them

Status: fixed
Found by: the fixer of 931

**How it showed.** The target was dumped before a move, and the source after it. Both exited 0 without the group.

**Cause.** Each dump is right by itself. The target's cannot know of a later move, and the source's did not know when the other was made.

**Fix.** A store records when it last dropped a copy. Once any group has left it, `dump --groups` must be told how long ago the other dumps began, and fails if one left since.

**Not chosen.** Refusing only while the sealed copy lingers, or for a default time: dumps can be further apart. Taking the earlier dumps' `positions`: they are made on other machines, often at once.

**Test.** `a_directory_that_a_group_has_left_is_dumped_only_with_dumps_from_after_that`.

**Cost.** A script that dumps directories needs `--within` after the first move. Ages are lower bounds, and stand still while the node is stopped, so some sound dumps are refused.

**What is left.** A program that uses `Observed` [must look itself](../testing/limits.md#snapshots-of-several-directories), at `positions` or `last_departure`.
