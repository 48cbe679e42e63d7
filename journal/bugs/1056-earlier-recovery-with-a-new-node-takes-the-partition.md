# 1056. An earlier recovery with a new node takes the partition

Status: fixed
Found by: a reading of what the fix of 1020 had left

**How it showed.** With no catalogue, A was forced on and gained a node. Both died, and B was forced on and saved a key. When the two booted, B stopped serving, and a new client read that key as absent.

**Cause.** The eras of two recoveries that never met were in random order. The fix of 1020 overrules the higher only if it has gained no node, and only in a map that knows of the replacement.

**Fix.** A recovery takes its era from the wall clock, to the second, with its node's seat and three random bits below. So the later recovery outranks the earlier in every message and map.
A clock that is behind an era which the node knows of, or outside 2025 to 2056, gives way to the random draw.

**Test.** `epochs::of_two_recoveries_that_never_met_the_later_has_the_higher_era`, and `wrong/earlier-recovery-with-a-new-node-takes-the-partition`.
The script of 1020 needs the earlier recovery to have the higher era, so it now sets the second machine's clock back.

**Cost.** Without a catalogue, the two machines' clocks must differ by less than the time between the recoveries, less a second. Terms after a recovery no longer fit a float, so the metric has only their low 48 bits.
