# 440. A node whose growth was abandoned cannot be moved as a lone node is

Status: fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** The copy of its directory was refused as a seed, after the node had been stopped for the move. The error named
`backup` and `restore`. Release 0.2.0 does so too.

**Cause.** Its store stays a replica's, and a seed is opened as a lone store.

**Fix.** A replica that stops in order as its partition's only member notes its root in `stopped`, as a lone node does. A recreation makes a lone store of a
seed that is at that root. Any other replica's directory is refused as before, such as a copy that was made while the node ran.

**Test.** `fleet::recreation::a_node_whose_growth_was_abandoned_moves_as_a_lone_one_does`: without the fix the seed was refused. The script holds with `clean`,
which is the first case.

**What failed.** After a crash with no commit since, that fix still refused the seed, since its close left the last root out.
[A checkpoint now passes a root that was not returned](../commits/unreturned.md), and the script holds with the crash too.

**Cost.** One small file at such a node's stop.
