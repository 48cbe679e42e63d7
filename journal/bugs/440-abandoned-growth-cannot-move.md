# 440. The manual did not say how a node moves once its growth was abandoned

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The copy of its directory was refused as a seed, after the node had been stopped for the move. The error named
`backup` and `restore`. Release 0.2.0 does so too.

**Cause.** Its store stays a replica's. The manual gave the copy as the way to move a lone node, and was silent on a partition of
one.

**Fix.** The manual says that such a node moves by `backup` and `restore`. The code is unchanged.

**Test.** None is new. The tester's script follows the old steps, and so is still refused.

**Cost.** None.
