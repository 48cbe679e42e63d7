# 76. Cluster calls were recorded before they were checked

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A seat with id 0 left a node exiting at every start. A map version of 2^64-1 could not be corrected. Two `replace`s could name one
new node. Two `init`s at once could make two clusters. An emptied spare took back its former seat. A repair ended a drain's reservation.

**Cause.** Seats and placements were written as they came. The leader compared only ids. A node that was replaying called the members of each old
membership. And any new opening of a replica passed for a restart.

**Fix.** A seat is checked before it is taken. Placements with a version above 2^32 are dropped, from the file too. The leader refuses an address that
a member has. A follower calls nobody but its leader until it is trusted. Part of each incarnation names the process, and a reservation waits for that
to change. `init` creates its first partition alone, so that only one of two changes anything.

**Test.** `replacements::*` and `reservations::a_repair_does_not_pass_for_the_restart` in `testing/cluster-sim` each failed without the fix.
`a_version_that_could_never_be_corrected_is_not_kept` and `a_seat_that_no_replica_could_open_in_is_not_taken` in `crates/server` cover the first two.
`fleet::seats::two_inits_at_once_make_one_cluster` races two commands, and `an_init_seats_no_other_node_until_it_has_its_first_partition`
holds one back. Both failed without the fix.

**What failed.** Nothing was tried before this.

**Cost.** An incarnation has 44 bits of its own, where it had 64.
