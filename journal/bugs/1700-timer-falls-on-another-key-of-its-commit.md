# 1700. A timer fell on another key of its commit

Status: fixed
Found by: the tester of timers and holds

**How it showed.** One line of `apply` copied a disappearing message to `inbox/` under the same number, and appended a lasting notice there. The notice was deleted, and the copy stayed.

**Cause.** A timer on an appended key names only a prefix, and is for the operation before it, or else for the last with that prefix. The JSON parser moved all timers to the commit's end.

**Fix.** `timers::numbered` is the one rule for whose timer it is. `timers::attach` puts timers last only if that rule then finds each one's own operation, and otherwise puts each behind it. A node refuses a timer that could be for either of two keys.
A field that names the operation was weighed. It would wait for the level, and a gateway could not tell an older node, which would ignore it.

**Test.** `a_timer_is_for_its_own_key_among_several_with_one_prefix`, and lose/timer-falls-on-another-key-of-its-commit.

**Cost.** In such a line, an error counts the timers among the operations.
