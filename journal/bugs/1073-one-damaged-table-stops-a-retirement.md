# 1073. One damaged table keeps every range in a retiring partition

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P73: other shards go on. P137: `cluster retire` empties a partition.

**Trigger.** One garbled table of one range, on a lone pooled node. `cluster retire`, as an operator would to save the rest.

**Seen.** 9 of 9 ranges stay, 8 of them sound. The command blames the lack of a target. 3 of 3; the control holds.

**Cause (by reading).** `Scales::weigh` (groups/src/scales.rs) fails as a whole when `spread_of` meets the damage. `Controller::weigh` drops that partition in silence, so it is no source and no target.

Expected to fail: stuck/one-damaged-table-stops-a-retirement
