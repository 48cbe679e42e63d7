# 212. One kill stopped a partition while a live follower fetched an image

Status: fixed
Found by: the tester of the core

**How it showed.** With little history, a follower under load was sent for an image while it was still a voter. The other follower was then killed,
and commits stopped until that one returned.

**Cause.** The follower opened its store again as an untrusted node, though it had forgotten nothing, and vouching for it needs every other voter.

**Fix.** A trusted replica that closes only because it is behind leaves its term and the end of its log in the process's memory. The next opening is
trusted if it has at least both.

**Test.** `fetches::a_node_that_only_fetched_what_it_lacked_is_still_trusted`: without the fix no commit was saved.
`one_whose_process_ended_meanwhile_is_not` guards the other side. There is no script.

**What failed.** The test first failed with the fix too. The simulation closed a replica, and a lone store, only in the arguments of a log line, which
are not evaluated unless it prints.

**Cost.** None.
