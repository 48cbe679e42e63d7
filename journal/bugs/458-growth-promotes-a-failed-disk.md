# 458. A quiet lone node that grew promoted a node whose disk had failed

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** One new node caught up, and its disk failed while the other still fetched. The leader then began to promote it, and that step needs it. Two
sound nodes ran with no leader, and `--abandon` failed. Release 0.2.0 does so too.

**Cause.** That of 382, whose trial entry covered the step from three voters to two, and not that from one.

**Fix.** That step has a trial too. It also follows a forced recovery with one survivor. A step from two voters to three needs none, since the two are a quorum of it.

**Test.** `growth::a_new_node_whose_disk_has_hung_while_idle_is_not_promoted`: without the fix no commit came. `a_quiet_node_grows_however_slow_the_new_ones_are`
guards the other side. The reproduction held 5 times of 5.

**What failed.** Nothing was tried before this.

**Cost.** One more entry in a quiet node's growth. A disk that fails after it has written that is one of two voters, as the manual says.
