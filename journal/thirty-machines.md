# Thirty machines, for 0.4.0

## The question

Every gain of this release was measured on one machine, where a round trip takes microseconds and a packet costs little.
**Do the gains survive real round trips, and a network that takes a sixth of each core?** One machine cannot say: it [misled us by a factor of ten](fleet.md#the-fleet-of-020) before.

The target is a p99 of 10 ms plus two round trips, in partitions with no fault. Ten partitions of three are about the fewest that can take each kind of fault, moves and a replacement
in one run, and still leave several untouched. Processors differ between machines, so one untouched partition would prove little.
300 partitions are run only on a size of machine on which ten have held.
