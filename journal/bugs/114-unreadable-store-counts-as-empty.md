# 114. A store that was opening, locked or unreadable counted as empty

Status: fixed
Found by: the tester of the operator's tools, and a tester who followed other testers' leads

**How it showed.** `init` founded a partition beside the only copy. `--recreate` and `force-recover` went on behind a node that
was opening its store.

**Cause.** Every error became "no store", and a missing root became `seq` 0.

**Fix.** A blank node says why it cannot read its store, and commands that meet it change nothing. `--recreate` and
`force-recover` wait 20 s for a node that runs with its store closed, and then refuse and name it. The message for two stores
gives both `seq`s.

**Test.** `init_does_not_pass_over_a_store_that_it_cannot_read` and
`an_old_node_that_cannot_say_how_much_it_has_stops_a_recreation_and_a_recovery`, which fail with the binary of 5e87bd0.
`lose/init-overlooks-its-seed`, `lose/recreate-overlooks-an-opening-node` and `lose/recovery-passes-over-an-opening-node` exit 0.

**What failed.** The first fix called a restore that was killed while it moved its store up unreadable, and so blocked its rerun.
`a_node_that_was_killed_as_it_moved_its_store_up_restores_again` showed that.

**Cost.** A node that can never open its store must be stopped before a forced recovery.
