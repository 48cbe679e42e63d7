# 840. A light caller starved a load that fitted

Status: fixed
Found by: the rig on 30 machines, in turn with 0.3.0

**How it showed.** At 25,000 commits/s on two cores, nodes used a quarter less CPU than 0.3.0's, yet commits had three times the p99, and clients shed load.
Reads stayed quick, so the queue was before the store. Nothing was lost.

**Cause.** The rig's recording clients send ten commits a second. Beside such a caller the [window](../network/shares.md) aims at one and a half times the quickest wait that it has seen, plus 5 ms.
A busy machine is slower than that with no queue at all. So the window shrank toward its least size, 130 commits, which at 30 ms each carries 4,000 a second. Small batches also cost more a commit.

**Fix.** The least size is 2 MiB, about 1,000 commits. The window takes a wait at its least size to have no queue in it, and grows from there.

**Test.** `a_light_caller_does_not_starve_a_load_that_fits_a_machine_of_uneven_speed` falls a second behind without the fix.

**Cost.** Beside a real flood, a polite caller's p99 is 48 ms where it was 21, which misses the aim of 30. The flood gets a quarter more. [The figures, and the options](../figures/thirty-machines.md#a-light-caller-starved-the-load).
