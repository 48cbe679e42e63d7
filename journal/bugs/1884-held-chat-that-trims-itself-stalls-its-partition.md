# 1884. A held chat that trimmed itself stalled its partition

Status: fixed
Found by: the tester of the fixes of retries and holds, before any release had it

**How it showed.** A held chat of 600,000 messages sent a `delete_range` with `before_seq` beside each new one, which deleted nothing. Another group's median commit went from 1.5 ms to 780.

**Cause.** The fix of bug 1816 read a range's every key in the order stage, whatever its version.

**Fix.** That stage reads up to 256 keys unaided. For more, the commit waits while a *scout* reads the range on another thread, and notes the stretches that have anything to end. A key that is written meanwhile is too new for such a `before_seq`, and a rollback ends the plan. Scouts of over 1 MiB take turns, so they use one thread. A scout also finds a range too large, unless an earlier commit of its stream may yet shrink it.

**Left.** The order stage still reads what a commit does end, up to 32 MiB. It reads a whole range, up to 64 MiB more, for an `expire` with a `*` and a `before_seq` that is yet to come. The held chat's own commits wait for each scout: 8 a second in the script, where it sends 20.

**Test.** `other_commits_pass_one_whose_long_range_is_being_read_and_it_misses_none_of_theirs` in `testing/groups-sim/tests/storms/legal.rs`. In the script, on debug builds, the other group's median was 879 ms before and 1.4 ms after.

**Cost.** A long range that is deleted whole is read twice.
