# 1709. The manual's rescue after a recovery missed the commits that were lost

Status: fixed
Found by: the tester of regions

**How it showed.** Home crashed just after a confirmed commit, and the west took over. No `dump --dir` of the three old nodes had that commit, though all three held it, and each exited 0.

**Cause.** An observer shows the last root that is known to have been returned. A crash loses the latest word of that, and a node that is left behind never hears it again.

**Fix.** `get`, `scan` and `dump` share `backup`'s `--durable` and `--in-flight`. Without them they refuse a directory whose `replica` file shows a recovery that its log lacks, if that log goes past the returned root.
`backup --durable` had the same hole while such a node ran, since it trusts the node's word on what is saved. It now says to stop the node. The node's own advice gives the whole command.
A lost node that has never restarted cannot know of the recovery. Its dump is refused as stale, and that message now names `--durable` too.

**Test.** `a_lost_node_s_directory_is_never_read_short_of_its_last_saved_commit`. The script was ported: every dump that exits 0 must have the commit, where one of six was enough.

**Cost.** A stale read of a directory reads one more small file.
