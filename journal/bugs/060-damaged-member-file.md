# 60. One flipped bit in `member` needed an operator

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** The node exited at every start. After a restart of all, the partition waited for its vote.

**Cause.** A damaged file was an error, though the advice was only to remove it.

**Fix.** A replica takes it as missing, and its peers give it its seat again. The `replica` file still keeps out any other node.

**Test.** `fleet::seats::peers_say_who_a_node_with_a_damaged_member_file_is`: without the fix the node did not start. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None. A node with no peers, or one that is started without `--cluster`, still gets an error that says what to do.
