# 433. `--recreate` dropped the commits of a survivor that had lost its `member` file

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, a recreation from an older backup exited 0 beside a running old node that had more.

**Cause.** Only a node with a seat counted as a survivor.

**Fix.** Any store at an old node's address counts, unless it is the seed.

**Test.** `a_survivor_that_has_lost_its_seat_stops_a_recreation_too`. Without the fix the recreation exits 0.

**Cost.** Another store at such an address needs `--accept-data-loss`, or to be stopped.
