# 1750. Dumps of a sender and of its receiver's copy both lack a letter

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A stopped lone node's directory was copied, and the node then got a letter. Dumps of the sender and of the copy both exited 0, and a pool loaded from them had the debit and no credit.

**Cause.** A lone store that was closed is not stale, wherever it lies. Nothing in a directory tells it from an old copy of itself.

**Fix.** A dump of groups refuses a directory that has no node, unless `--without-letters`, `--allow-stale` or `--within 0s` accepts that it stands alone. A replica's directory always needed a flag then.

**Also weighed.** Naming each receiver's `seq` in the sender's dump. `load` would have to keep a record in the destination, and could refuse only the second of the two loads.

**Test.** `a_lone_directory_with_no_node_cannot_show_that_it_has_its_letters`.

**Cost.** A dump of a stopped lone node's groups needs a flag, or its node.
