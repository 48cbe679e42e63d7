# 81. A feed got `too_old` from a rebuilt leader

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Both other copies had the history.

**Cause.** A feed was passed to another copy only for damage.

**Fix.** It is passed on for missing history too. It is `too_old` if no copy that answers has it.

**Test.** `a_feed_is_too_old_only_if_no_copy_has_its_history` got `too_old` without the fix. `promise/feed-fails-on-rebuilt-leader` exits 0.

**Cost.** A true `too_old` waits for the other copies, for some seconds if one is silent.
