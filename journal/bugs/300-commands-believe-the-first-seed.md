# 300. Most cluster commands went by the first seed to answer

Status: fixed
Found by: the tester of the fixes to membership

**How it showed.** With a replaced machine in `--addr`, `replace` and `drain` said that the cluster has no such node of a running
member, and `status` left that member out.

**Cause.** The fix for 262 merged the seeds' maps for only two commands.

**Fix.** All commands merge them. Seeds of two clusters are refused, where the quicker one used to decide.

**Test.** `a_replaced_machine_among_the_seeds_does_not_hide_the_members` and `seeds_of_two_clusters_are_refused`. Both fail
without the fix.

**Cost.** A silent seed holds a command up for 5 s, and `status` for 1 s. A replaced machine that is the only seed, and knows no
live node, can still only give its old map.
