# 1921. A forced recovery just after the others' death failed after 10 s

Status: fixed
Found by: the tester of the regions' fixes

**How it showed.** Five times, once on 0.6.0. A second run worked. A takeover failed likewise in the simulation, with a standby that had just been cut off.

**Cause.** The survivors were the members heard in the last half second, and their election needs them all.

**Fix.** The choice waits until each has been heard since the request, or counts as away.

**Test.** `a_recovery_just_after_the_others_have_died_does_not_wait_for_their_votes` in `testing/cluster-sim/tests/cluster/leases.rs`.

**Cost.** A recovery begins up to half a second later.
