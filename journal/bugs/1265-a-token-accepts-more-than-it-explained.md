# 1265. A recovery loses more than its token explained

Status: fixed
Found by: a tester

**How it shows.** The most complete log is on a node that has been replaced, and still runs. `force-recover` explains that it goes on from there, at `seq` 6. With that token it exits 0 from another node, at `seq` 1. 2 of 2.

**Cause.** After any refusal or failure of the first node the command tried the next, whatever that held.

**Fix.** With a token it forces only nodes whose last root is the explained one, and otherwise fails with their reasons. A node reports whether its own history has replaced it. The explanation passes over such a node, says what more it holds, and how to keep that.

**Test.** `lose/token-explains-a-replaced-nodes-seq`, and `sides::tests::a_loss_is_explained_by_a_node_that_can_be_forced_and_no_greater_one_follows`. The simulation's attack checks that a node which refuses so has reported it.

**Cost.** A replaced node of 0.5.0 does not report it, so the token is refused until that node is stopped. The flag with no token still goes on from any node of the side.
