# 930. Confirm lets an old disk lead in its epoch

Status: fixed
Found by: the tester of stated limits

**How it showed.** A sole voter started on an old copy of its disk, and was confirmed. Two commits had one `seq`, and a feed resumed past the second.

**Cause.** A cursor named only the store and the epoch.

**Fix.** A cursor also names the line of its `seq`, and nodes and observers refuse one that the store did not follow that far. Clients are refused as in 929.
On the network the line is a field of its own, since 0.4.0 cannot parse it.

**What was not built.** A new epoch at each `confirm` would end every client and cursor, though nearly all confirmations are true and lose nothing.

**Test.** `fleet::faults::a_rollback_that_later_commits_have_overtaken_fails_clients_and_cursors`. It has a lone node, and the script a confirmed one.

**Cost.** Release 0.4.0 cannot read a cursor that this one has printed. A cursor that a program makes from a `seq`, and a feed of groups, have no line.
