# 1221. A group's dump exits with 0, and lacks letters that the group sent to itself

Status: fixed
Found by: the tester of the core

**How it showed.** With no fault, a group sent letters to itself, and was dumped at once. The dump exited 0 with 6 of 10, against P109 and P116.

**Cause.** The dump took its snapshot, and then let the letters arrive in the live store. That is sound only if the receiver is dumped later. `dump --dir --group` did the same.

**Fix.** Both first wait for such letters, and fail if the snapshot itself still lacks one. `dump --from` and `dump --groups` already checked the snapshot.

**Test.** `a_groups_dump_has_its_letters_to_itself`.

**Cost.** A group that keeps writing to itself by letter is dumped only with `--without-letters`.
