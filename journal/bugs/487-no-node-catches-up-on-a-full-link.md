# 487. No node catches up while commits fill the leader's link

Status: fixed
Found by: the storms of real processes, with large values and slow links

**How it showed.** With the leader's link held to 30 Mbit/s, `replace` did not end in about three minutes. In another partition it took two. In both, the
link's counter showed it full throughout. The first ended once the load had stopped. In another storm, with a slow link too, a restarted follower was still
behind after a minute. Nothing was lost. Two earlier storms had such a `replace`. Their seeds did not repeat it, so that they had this cause is an inference.

**Cause.** Commits go as fast as the link takes them to one follower. A node that is behind gets no more of the link than that one, so it never gains. It is not
413, since the links are a hundred times faster, nor 361, which needs a slow voter.

**Fix.** `leader/followers/turn.rs`. A link is full if entries that were sent a heartbeat before a round have not arrived when that round does, more often than not in 2 s. Distance and a slow disk do not cause that.
If that holds for every follower that is up to date, and one that is behind takes in 0.66 to 1.5 times as much, the others are sent half their rate for up to 10 s.

At first every round had to find a queue, and the test failed: few writers leave the link idle between their batches. Pausing them for one heartbeat in four was ruled out by reasoning: a link with 400 ms queued would not notice. A rate tied to the laggard's would let a hopeless one stop the partition.

**Cost.** A partition that is overloaded anyway commits 58% as much while a node catches up. Only the simulation has run it.

**Test.** `a_node_is_replaced_while_commits_fill_the_links`, which was expected to fail. The simulated network now counts bytes received, where it counted microseconds.
