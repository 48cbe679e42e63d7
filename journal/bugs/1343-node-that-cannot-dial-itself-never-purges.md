# 1343. A node that could not dial itself kept moved groups, and no purge ended

Status: fixed
Found by: a tester who did not write the code

**How it showed.** Each node reached all addresses but its own, as behind a NAT with no hairpin. Sources kept their copies, purges waited for "every copy", and no log said why.

**Cause.** A leader asked every member over the network how far it was, itself included, and took any failure for `seq` 0 in silence. The scour and the controller dialled their own node too.

**Fix.** A call to a node's own name goes through memory to the same services, so no caller has a special case. A leader logs which replica keeps things from being secured, and why.

**Test.** `a_node_answers_itself_with_no_lookup_and_no_socket`. `secure/node-that-cannot-dial-itself-never-purges` exits 0.

**Cost.** None known.
