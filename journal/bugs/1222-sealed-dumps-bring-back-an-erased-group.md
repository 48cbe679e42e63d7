# 1222. A pool's `--sealed` dumps bring back a group that was erased after its move

Status: open
Found by: the tester of the core

**Promise.** P107, P7: "Read a whole pool with `--sealed`"; "Across directories, the highest `tenure` counts". The brief: audit tools show no phantom messages.

**Trigger.** No fault. A group moves, and is erased (or its keys are all deleted) while its source lingers, which is 5 minutes or more by default. Dump each directory with `--groups --sealed`.

**Seen.** 3 of 3 on fd5f8b51, three copies. Both dumps are fresh and exit with 0. The source gives the erased message with tenure 2. The target gives nothing with a tenure, so by the manual's rule the message counts. Both first lines cover the position, and neither says which is later. The control leaves one key at the target, and holds.

**Cause.** `Dump::print` (`cli/src/groups/dump.rs`) puts `tenure` only on keys' lines. `FirstLine.positions` has no tenures, and nothing marks a sealed copy's lines, so an empty group cannot outrank its old copy. If the fix adds tenures to the first line, the script's reader must use them.

Expected to fail: wrong/sealed-dumps-bring-back-an-erased-group
