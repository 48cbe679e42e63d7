# 286. The rerun of an interrupted `--recreate` disowned its seed

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** It said that the seed held nothing, or to empty its directory, until gossip had spread the first run's plan.

**Cause.** That plan was only in the founder's map, which the command did not ask for. And a founder that was still opening its
store passed for blank.

**Fix.** The command merges the maps of its seated nodes. A node that is founding a partition describes itself only once that has
ended.

**Test.** `a_recreation_is_finished_though_only_its_founder_has_heard_of_it`. Without the fix the rerun says to empty the
directory. The tester's script exits 0.

**Cost.** Such a node does not answer `cluster status` while it opens its store.
