# 374. After a crash, finding out about an `Unknown` Python commit undoes a later put that changed nothing

Status: fixed
Found by: the second tester of the clients' newest fixes

**How it showed.** A put ended as `Unknown`, and the client put the old value again with `skip_unchanged`. The node was killed with nothing saved
since. Finding out then applied the first put.

**Cause.** The node knew only in memory that the commit was shut out, and the call that finds out sent no stand-in before it.

**Fix.** A client shuts such a commit out again before it finds out about it.

**Test.** `test_finding_out_undoes_no_later_commit_that_changed_nothing` got a receipt without the fix. `lose/finding-out-undoes-an-unchanged-commit`
exits 0.

`python/tests/test_order.py` drives this logic against a model of the store, through lost and late messages, refusals, restarts and elections. In 40,000 seeds it found only the known issue below.
With the fixes of 311, 335 and 374 taken out it failed within 100 seeds, and without that of 346 at seed 4,730. CI runs 1,000. The model leaves out the bounds on listings.

**What failed.** No fix is possible in the node, by the proof of 137. The later commit changes no shard, so it may write nothing. The node then
starts from the same bytes as if there had been none, and there it must run the retry.

That leaves a client that never lets the retry run: it knows a Python identity by its name, and sends a stand-in before it finds out. That was built in two forms, of seven lines, and neither was kept:

| Who shuts it out first | Result |
|---|---|
| Any client but the one that gave it up | The script held, and so did the model with no exception for another client. But another client was told `Refused`, the node was killed, and the first client's retry then applied it. That is a new wrong answer |
| Every client | No retry of an unsaved commit can apply any more, also where nothing came after it. So a program that repeats an `Unknown` commit until it is saved, as worked with 0.2.0, would get `Refused` after every such outage. Of 165 tests, one that finds out a conflict failed |

The second form would close this case for Python, at the price of the promise that a retried commit applies. The same identity from Rust or the command line would still run. A client cannot tell the two
histories apart either: an identity is given out before the later commit is made.

**The rest of the fix.** The identity in `Unknown` now has `born`, the fence of its last try ([identities](../clients/identities.md#one-fence-for-each-commit)). After a crash or an election it
is only looked up, whoever sends it. So the first fix is deleted. `lose/another-client-finds-out-after-a-crash` showed the fault before, and holds. The model's exception for this case is gone.

**Cost.** After a failover, an `Unknown` commit that was not saved is `Refused`, and must be sent as a new one.
