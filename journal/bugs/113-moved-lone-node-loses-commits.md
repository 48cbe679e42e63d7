# 113. The manual's move of a lone node lost commits

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The command saw that the old node ran, said to stop it, and then took a copy that was 100 commits behind.

**Cause.** It refused a leader before it compared `seq`s, and could not tell a copy of a live directory.

**Fix.** The refusal gives both `seq`s, and says to copy again. A node tells whether its seed is a copy of a lone member that had
not stopped cleanly, and the command refuses that. The crashed directory itself, moved, passes. The manual says to stop the node
first.

**Test.** `a_lone_node_is_not_moved_from_a_copy_that_was_made_while_it_ran`, which fails with the binary of 5e87bd0.
`lose/moved-lone-node-loses-commits` exits 0. An older test that loses a commit in this way on purpose now passes the flag.

**Cost.** A copy of a crashed lone node needs a start and stop first, or `--accept-data-loss`.
