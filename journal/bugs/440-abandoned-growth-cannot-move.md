# 440. A node whose growth was abandoned cannot be moved as a lone node is

Status: open
Found by: the tester of the operator's tools

**How it showed.** The copy of its directory was refused as a seed, after the node had been stopped for the move. The error named
`backup` and `restore`. Release 0.2.0 does so too.

**Cause.** Its store stays a replica's, and a seed is opened as a lone store.

**What failed.** No fix was tried. The manual now says how such a node moves, which is no fix.

Known issue: After `add-replicas --abandon`, a copy of the node's directory is refused as the seed of `--recreate`. Move such a node with `backup` and `restore`.

Expected to fail: promise/abandoned-growth-cannot-move (race)
