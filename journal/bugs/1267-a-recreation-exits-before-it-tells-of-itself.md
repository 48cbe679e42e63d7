# 1267. A recreation exits before it has told its rival of itself

Status: fixed
Found by: a tester

**How it shows.** Of two recreations that never met, the lower learns of the higher and exits. The higher serves on, and calls the other's confirmed key absent. 7 of 10.

**Cause.** A node took in the other's map before it sent its own. That news ended the process, and the only map with both went with it.

**Fix.** A node whose recreation is among the rivals exits only once a node of the higher one has its map, or the dispute is settled. It serves nothing meanwhile. The same holds at a start.

**Test.** `wrong/recreation-exits-before-it-tells-of-itself`, and `gossip::tests::a_recreation_that_is_outranked_exits_only_once_the_other_knows_of_it`.

**Cost.** Such a node goes on running while all of the other side is down.
