# 911. Cut off nodes save after a forced recovery

Status: open
Found by: the tester of stated limits

**Promise:** P1, P59, P30.

**Trigger:** the operator takes two nodes for dead that are only cut off, with their clients. The cluster has a catalogue.

**Seen:** 8 of 8. From 12 to 27 s after the recovery they confirmed about 37 commits, all lost, and gave as many old values.

**Control:** holds if they are off, and return afterward.

**Cause:** crates/cli/src/commands/cluster/force_recover.rs takes silence for death. Nothing fences a majority.

**The finder's proposal:** a leader serves only under a lease from either all members or the catalogue, held in memory. A recovery stops both, and waits them out. Commits then stop only if a member and the catalogue are both away for a whole lease. That narrows P156, and P64, since clock rates matter. It cannot be avoided: to the two nodes, those cases look alike. With no catalogue, require `--machines-are-off`.

**Elsewhere:** a recreation, where all three are cut off, needs that flag too.

Expected to fail: lose/cut-off-nodes-save-after-a-forced-recovery
