# 395. Behind many conflicts, or on a full disk, finding out applied an `Unknown` Python commit over a later one

Status: fixed
Found by: the testers of the clients' fixes, from reading

**How it showed.** A put ended as `Unknown`, 33,000 other clients each had a conflict, the first client saved a later value, and the node restarted. Finding out then got a receipt, and
overwrote that value.

**Cause.** The client shuts such a commit out with an empty stand-in, and takes any later `seq` as proof that a record lists it (311, 362). The store treated that listing as optional, like a conflict's:

- It was dropped once 32,768 clients waited for a record.
- It was put off when a delete had taken the last room.
- The repeat of a stand-in whose answer had been pushed out of memory was refused as `superseded`, which the client also takes as proof.

**Fix.** Stand-ins have 16,384 places of their own, and past those are refused as `overloaded`, which the client already handles. The next record lists them without asking for room. A repeated stand-in
is judged again until a saved record lists it.

**Test.** The five tests of `stand_ins` in the simulator's `store` suite each failed without the fix. The first case was also run with real programs, as `lose/finding-out-applies-an-unknown-commit late`
with the conflicts added: it lost the value before the fix, and holds with it. The other two were shown only in the simulator.

**What failed.** In the first form a later conflict of the same client took the place of the stand-in's debt, which made the listing optional again. A tester read that, and the fifth test failed on it.

**Cost.** One record can take up to 2 MiB more than a full disk was priced for. If over 16,384 stand-ins come with no change among them, their clients' later commits are refused until some other
commit changes data. Speed was not measured.

**What is left.** Such a client sends no change until its stand-in is taken, so it cannot end the refusals itself. In the simulator the store took 49,152 stand-ins, and still refused the next after ten minutes
and a checkpoint. From reading, waiting conflicts can take 32,768 of those places. The client's part was read, not run. No fix was tried.

**The rest of the fix.** With `born` ([identities](../clients/identities.md#one-fence-for-each-commit)), a commit need only be shut out for as long as its fence lasts, which memory does. So stand-ins need no
record, have no places of their own, and are never refused for lack of one. All of the first fix is deleted, with its tests. `unchanged::any_number_of_commits_are_shut_out_with_no_write_and_for_good`
shuts out 98,304, and failed before.
