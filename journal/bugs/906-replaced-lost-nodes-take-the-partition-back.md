# 906. Replaced lost nodes take the partition back

Status: fixed
Found by: the tester of replication

**How it showed.** Two lost nodes booted after a forced recovery and their replacement, elected a leader, and drew new clients. Its commits were lost.

**Cause.** A placement had no era, any leader overruled it, and a map never told a replica of a recovery.

**Fix.** Placements rank by era, and a leader of an ended era publishes nothing. A replica enters any later era that its map or a peer's hello shows, and then cannot lead. A start asks further witnesses when one fails. Lost nodes that reach no informed node still serve (911).

**Test.** `epochs::lost_nodes_whose_map_shows_the_recovery_elect_nobody`, and the tests in `gossip.rs`.

**Wrong guess.** The first fix ignored a 0.4.0 leader's placements once any had an era. Its followers now supply the era of one that names their members.

**Cost.** A placement has one more field.
