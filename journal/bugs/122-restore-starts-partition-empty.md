# 122. `cluster restore` could start a backed-up partition empty

Status: fixed
Found by: the tester of backups

**How it showed.** With `--accept-data-loss`, a node that lost its disk after its restore founded an empty partition, and the
command printed the root.

**Cause.** The flag turned off the only check, for all partitions, and nothing looked at the nodes again.

**Fix.** After the restores the command surveys the nodes again, and restores what is lacking. `Create` then names the store and
`seq` that were seen, and the node refuses anything else (`server/src/cluster/founding.rs`).

**Test.** `a_node_that_loses_what_it_has_restored_restores_it_again` and
`a_node_records_no_seat_for_a_creation_that_it_cannot_carry_out`, which fail with the binary of 5e87bd0. The second also covers
ids that no partition can have. `lose/cluster-restore-starts-a-backed-up-partition-empty` exits 0.

**Cost.** One more survey. The first partition is now created before the rest, so that of two commands at once only one changes
anything.
