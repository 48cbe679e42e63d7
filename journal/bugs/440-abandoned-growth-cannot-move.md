# 440. A node whose growth was abandoned cannot be moved as a lone node is

Status: partly fixed
Found by: the tester of the operator's tools
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** The copy of its directory was refused as a seed, after the node had been stopped for the move. The error named
`backup` and `restore`. Release 0.2.0 does so too.

**Cause.** Its store stays a replica's, and a seed is opened as a lone store.

**Fix.** A replica that stops in order as its partition's only member notes its root in `stopped`, as a lone node does. A recreation makes a lone store of a
seed that is at that root. Any other replica's directory is refused as before, such as a copy that was made while the node ran.

**Test.** `fleet::recreation::a_node_whose_growth_was_abandoned_moves_as_a_lone_one_does`: without the fix the seed was refused. The script holds with `clean`,
which is the first case.

**What failed.** After a crash with no commit since, the seed is still refused. No checkpoint covers a root that was not returned, and only a replica can
replay the rest of that log. The error says to send an empty commit first, and with that the script holds. By reading, an expiry does the same.

**Cost.** One small file at such a node's stop.

Known issue: After `add-replicas --abandon`, a copy of the node's directory is refused as the seed of `--recreate` if the node has crashed, or expired keys, since a client's last commit. Send it an empty commit before you stop it.

Expected to fail: promise/abandoned-growth-cannot-move (race)
