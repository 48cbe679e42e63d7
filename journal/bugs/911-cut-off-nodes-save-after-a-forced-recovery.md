# 911. Cut off nodes save after a forced recovery

Status: fixed
Found by: the tester of stated limits

**How it showed.** The operator took two nodes for dead that were only cut off. After the recovery they confirmed about 37 commits, all lost, and gave as many old values.

**Cause.** Nothing fenced a majority that heard nothing.

**Fix.** A [lease](../control/leases.md), which a recovery waits out. Where there is none, as with no catalogue or in a recreation, each silent node must be named with `--off`.

**Test.** `cluster-sim`'s `leases`, and `fleet::recreation::nothing_goes_on_without_silent_nodes_that_no_lease_stops_unless_each_is_named_as_off`.
The script now passes `--one-copy`, since it writes to the sole survivor.

**Cost.** See [leases](../control/leases.md#cost).
