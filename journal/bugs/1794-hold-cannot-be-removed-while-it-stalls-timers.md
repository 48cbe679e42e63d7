# 1794. A hold that stalled its group's timers could not be removed

Status: fixed
Found by: the tester of timers and holds

**How it showed.** On a full disk, with one due timer in a held group, `dump` and each `legal-hold` command failed for that group.

**Cause.** Their clients first find the way with a read of nothing, and that waited for the group's late timers.

**Fix.** A read of nothing has no bar. A dump waits for late timers itself, unless its group is held.

**Test.** stuck/hold-cannot-be-removed-while-it-stalls-timers.

**Cost.** A held group's dump may have a key whose timer has no time left.
