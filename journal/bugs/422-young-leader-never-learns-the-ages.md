# 422. A refilled node that led at once counted every key as new

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A node with an empty disk caught up from the log, and was elected just afterward. It gave age 0 for every key, so those would have expired late by the age that they had.

**Cause.** The fix of 168 sends ages only from leader to follower, a heartbeat or two after the follower has caught up. A node that led by then never got them.

**Fix.** A leader asks each follower for its ages once, when their logs have been compared, and keeps the higher of each. Both are lower bounds. The request and the answer are in the trailer, which 5e87bd0 skips.

**Test.** `clocks::a_node_that_leads_before_it_was_sent_the_ages_takes_them_from_a_follower` in the cluster simulator found the commit new without the fix. It was not rerun on the real programs.

**What failed.** The test first cut the node off for a minute. It had then lost its vote, and nobody was elected.

**Cost.** A few kilobytes from each follower after an election or its restart, and a checkpoint if they add much. Not measured.
