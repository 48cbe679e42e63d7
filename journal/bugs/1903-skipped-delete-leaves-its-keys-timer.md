# 1903. With `skip_unchanged`, a delete left its own commit's timer

Status: fixed
Found by: the tester of the timers' fixes

**How it showed.** One commit set a timer on an absent key, deleted that key, and put a lasting value. With `skip_unchanged` the value was gone 2 s later.

**Cause.** The delete of an absent key was dropped before the store followed the key's life, so the timer fell on the put.

**Fix.** Such a delete stays if its commit sets a timer on that key.

**Test.** `a_delete_of_an_absent_key_ends_its_commits_timer_with_skip_unchanged_too`, and lose/skipped-delete-leaves-its-keys-timer.

**Cost.** Feeds show that delete.
