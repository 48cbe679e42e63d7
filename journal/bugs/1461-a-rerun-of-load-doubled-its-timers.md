# 1461. A rerun of `load` set each timer a second time

Status: fixed
Found by: a tester of timers, before their release

**How it showed.** A load was cut short and run again. A key expired and was put anew with no timer, and the second timer deleted it, in 2 runs of 2. A load that was given up also left keys that never expired.

**Cause.** A dump had its timers after all keys, and `load` set them without looking.

**Fix.** Timers come first, and `load` sets each in the commit that puts its key. It reads the group's timers once, and leaves out each that an earlier or equal one stands for, on condition that the key is unchanged.

**Test.** `test_a_load_that_is_cut_short_leaves_no_key_untimed_and_its_rerun_doubles_none`.

**Cost.** `load` keeps the dump's timers and the group's in memory.
