# 1087. A lone pooled node that restarts waits for a dead partition that shares none of its ranges

Status: fixed
Found by: the fixer of letters, from a tester's lead

**How it showed.** A group had moved from partition 0 to 1, which then died. After a restart, partition 0 served none of its other groups.

**Cause.** Before it serves, a lone node asked the target of each lingering seal whether that could thaw.

**Fix.** It asks only about the seals that it has not recorded as decided. A take is final, so that record is true on an old disk too.

**Test.** `races::a_lone_source_starts_though_the_target_of_a_decided_move_is_down`, and `stuck/lone-node-waits-for-a-dead-former-target`.

**Cost.** None. It still waits for a partition that is listed for positions that it serves, since that one may have a later copy.
