# 1766. After a short cut, clients keep their own link full

Status: fixed
Found by: the tester of crowds

**Trigger.** Twelve clients send one commit a second each to twelve sound partitions. They use a third of a shared link. It is cut once, for 4 s.

**How it showed.** 4 of 4. Some 30 to 50 s later the link is still full. The median wait is 10 to 17 s, with about 80 handovers. `lone` holds. Three controls held; one on crowded cores collapsed too.

**Cause.** Fairly sure. A commit that waits 100 ms starts `keep_vigil` in `crates/client/src/succession.rs`. It goes on for 10 s after the leader has answered. Its `Search` can accept no node, so it dials and polls all members, all seeds and another partition. That adds about 350 packets to a commit's 30. They delay the next commits, which renew it.

**Fix.** The search for a successor ends with the silence that began it. It asks one follower, the others 100 ms later, and no seed while a member names a leader. Guesses come from one budget for the whole client, and its waits follow its own round trips and false alarms. [The design](../clients/crowds.md) has the figures.

**Test.** `a_slow_commit_asks_one_follower_and_only_until_it_is_answered`, `a_client_that_stood_still_suspects_nobody` and `a_silent_leaders_successor_is_heard_of_with_no_seed_asked` in the client count its calls. The script holds.

**Cost.** For 10 s after a partition has taken 270 ms or more to answer, the client waits 400 ms before it looks for that leader's successor.
