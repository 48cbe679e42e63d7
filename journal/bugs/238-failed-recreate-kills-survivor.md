# 238. A `--recreate` that created nothing barred the old nodes

Status: fixed
Found by: the tester of the fixes to commands and elections

**How it showed.** After the command had failed, the only copy refused to start.

**Cause.** The first fix for 10 caused it. It gave the plan to the judges before the founder was ready, and a plan of a later
generation stops the old nodes.

**Fix.** A new call, `Claim`, reserves a recreation in the judges' memory for 30 s. The command renews it, and releases it at its
end. The plan reaches a map only through a founder whose store is ready, as before.

**Test.** `a_recreation_that_creates_nothing_leaves_the_old_node_able_to_serve`, which fails without the fix.
`stuck/failed-recreate-kills-the-survivor` exits 0.

**Cost.** After a command is killed, one with other nodes waits up to 30 s. Nodes of 5e87bd0 cannot judge.
