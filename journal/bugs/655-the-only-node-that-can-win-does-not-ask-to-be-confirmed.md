# 655. The only node that could win a doubtful election did not ask to be confirmed

Status: fixed
Found by: the cluster storms, seed 3006725, with [faster failover](../replication/failover.md)

**How it showed.** With no catalogue, all three lost power and the leader its disk, while a demotion was ending. The demoted node held that end, and the
other voter did not. That voter said that it waited for the demoted node "to be elected". So an operator confirmed only nodes that could not lead, and the partition stayed down.

**Cause.** The status took any longer log for a better candidate. But a learner cannot stand, and asks of a candidate only the entry that demoted it.

**Fix.** The status compares what the peer asks of a candidate. No rule of elections has changed.

Tests: `catalogue::the_voter_that_can_win_asks_to_be_confirmed_though_a_demoted_one_has_more`
