# 1792. A replaced survivor that boots stops a healthy partition

Status: partly fixed
Found by: the tester of the stated limits

**Trigger.** A node is forced on while the catalogue is down, and dies with no caller's commit saved since. The catalogue returns. A second node is forced on, and the first is replaced. All is healthy. Then the first boots.

**How it showed.** 2 of 2. Commits stop, and are still stopped 30 s after that node is killed again. So with no catalogue (1 of 1). It holds if the node stays off (1 of 1), or if the catalogue saw the first recovery (1 of 1).

**Cause.** By the design in `journal/control/sides.md`. The members stop on the survivor's lineage alone.

**Fix.** As a survivor starts, it asks for others' maps before it shows its own. If a side that answers has replaced it, and its own log shows that its recovery still waited for a second copy, it exits as a replaced node. It has saved no caller's commit, and has told nobody, so that is as if it had stayed off. See [the decision](../control/sides.md#a-survivor-that-has-saved-nothing).

**Test.** `a_replaced_survivor_whose_recovery_saved_nothing_exits_and_stops_nobody` in `crates/cli/tests/cli/fleet/membership.rs`. The script holds.

**Cost.** A survivor's start takes up to a second longer while one of its members is silent.

**What is left.** One that was suspended or cut off, or that reaches nobody as it starts, still stops both sides. So does one that was forced on with `--one-copy`, which may have commits.
`stuck/replaced-survivor-stops-a-healthy-partition paused` is expected to fail.
