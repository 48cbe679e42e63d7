# 312. `cluster init` took a node with an unfinished restore for blank

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** It founded an empty store on another node and seated all three. The restore could then not be finished.

**Cause.** A node reported an unfinished restore as no store.

**Fix.** It reports it, and takes no seat from a peer. `cluster restore` goes on with that node, and the other commands refuse it.

**Test.** `a_node_with_an_unfinished_restore_is_not_taken_for_blank`. Without the fix `init` seats the nodes and times out. The
tester's script exits 0.

**Cost.** A new field, `Description.restoring`.
