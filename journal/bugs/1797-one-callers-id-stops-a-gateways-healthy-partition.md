# 1797. One caller's `id` stopped all of a gateway's callers on a healthy partition

Status: fixed
Found by: the tester of the clients

**How it showed.** A caller gave up on a numbered commit for a dead partition, and sent its next to a healthy one. Another caller's read there took 28 s.

**Cause.** The second commit waits for its name's first. Each range had one queue, so everything behind it waited too.

**Fix.** A commit that waits only for another stands aside, and its queue goes on. Later commits of its group stand aside behind it, since a client keeps their order. A gateway promises none, so there they go on too.

**Test.** `a_commit_that_waits_for_its_name_holds_up_only_later_commits_of_its_group`, and stuck/one-callers-id-stops-a-gateways-healthy-partition. `every_request_leaves_in_order_and_none_is_left_waiting` required one order for each range. It now requires that of each group's and each name's commits, and that nothing waits for no reason.

**Cost.** One look-up in an empty set for each request. Bug 1874 is what this missed.
