# 1992. An outage whose leader falls silent sets the timers' clock back

Status: open
Found by: the fix of [1975](1975-short-outage-sets-the-timers-clock-back.md)

**How it showed.** Both followers are paused with a batch in their sockets, and the leader falls silent before they go on. With a leader that was killed it held 8 times of 8. Every timer is then late by up to the length of the pause. None is early.

**Cause.** A follower cannot tell a batch that has waited in its socket from a fresh one of a leader whose machine was frozen. The second may have set a timer by a clock that had lost time, so it goes back. Only the old leader could tell it more.

**Tried.** To keep the greater reading would make that timer early. A follower could keep it if the late batches set no timer. That was not built, since a busy partition's always do.

**Test.** `wrong/short-outage-sets-the-timers-clock-back dead`, which is expected to fail.
