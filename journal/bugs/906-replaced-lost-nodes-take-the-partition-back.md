# 906. Replaced lost nodes take the partition back

Status: fixed
Found by: the tester of replication

**How it showed.** Two lost nodes booted after a forced recovery and their replacement, elected a leader, and drew new clients. Its commits were lost.

**Cause.** A placement had no era, any leader overruled it, and a map never told a replica of a recovery.

**Fix.** Placements rank by era, and a leader of an ended era publishes nothing. A replica enters any later era that its map or a peer's hello shows, and then cannot lead. A start asks further witnesses when one fails. Lost nodes that reach no informed node still serve (911).

**Test.** Its script, also with `catalogue`. Only the script has been seen to fail without the fix, by its finder.

**Cost.** Not measured.
