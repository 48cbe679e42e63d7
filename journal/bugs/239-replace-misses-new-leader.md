# 239. `replace` made the swap, and said that it had failed

Status: fixed
Found by: the tester of the fixes to commands and elections

**How it showed.** Beside a dead third node, the command waited out its timeout whenever the new node had become the leader.

**Cause.** It asked only the nodes from before the swap, and learned of others only from a leader among those.

**Fix.** While no leader answers, a waiting command also asks every node that any other takes for a member.

**Test.** It depends on who is elected, so the script tries six swaps, and failed 3 of 3 times without the fix. Script in CI:
wrong/replace-misses-its-new-leader

**Cost.** None.
