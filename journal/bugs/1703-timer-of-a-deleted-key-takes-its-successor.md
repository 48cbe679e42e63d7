# 1703. The timer of a deleted key took the next value under its name

Status: fixed
Found by: the tester of timers and holds

**How it showed.** A status was put with a timer, deleted, and saved again with none. The new value was gone 6 s later.

**Cause.** A timer lay under its deadline, so no delete could find it, and it deleted by name.

**Fix.** A mark beside the key names its timer. A delete ends both. A range delete or a rule leaves them, and the next write sees that the key was absent and ends them then. See [the index](../groups/timer-index.md).

**Test.** `keys_and_timers_do_as_a_model_says_however_late_the_timekeeper_is`, and lose/timer-of-a-deleted-key-takes-its-successor.

**Cost.** A timer on an absent key no longer waits for one. [The index](../groups/timer-index.md) has the figures. Until level 6, timers behave as before.
