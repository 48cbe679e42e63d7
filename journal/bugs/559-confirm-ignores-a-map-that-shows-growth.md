# 559. `cluster confirm` passed over a map that showed a growth

Status: fixed
Found by: the tester of the catalogue, before its release

**How it showed.** It let a disk from before a growth serve, though its own map had three nodes for that partition.

**Cause.** It looked only for voters that had left.

**Fix.** It hands the node its map first, and a lone node refuses if that shows a growth.

**Test.** `lose/confirm-ignores-a-map-that-shows-growth`.
