# 65. Memory and the commit log grew without bound while no root was returned

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Callers that always timed out, or dropped their futures, took a node far past its budget with a few live keys.

**Cause.** Flushes and checkpoints stop at the returned root, and nothing limited what lay after it.

**Fix.** The ledger counts the bytes of batches that have waited 100 ms for their return. Past an eighth of the budget the gate
refuses changes as `overloaded`, and retention's at half of that. One commit still goes through at gaps that double, so a caller
who waits gets a receipt. What one crash or one lost caller leaves does not count.

**Test.** `unreturned::commits_that_nobody_waits_for_stay_within_the_budget_and_a_caller_who_waits_gets_through`. On the old code
the logs passed half of the budget. `promise/callers-that-time-out` holds, at 68 MiB.

**Cost.** A program that drops all its futures is refused. Bug 225 says how long the refusals last afterward.

**Replaced.** [A checkpoint now passes a root that was not returned](../commits/unreturned.md), so no commit is refused or let through on that account any more.
The test is now `unreturned::commits_that_nobody_waits_for_are_all_saved_and_take_no_more_memory_than_others`.
