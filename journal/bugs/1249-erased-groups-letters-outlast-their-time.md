# 1249. An erased group's kept letters outlast their 15 minutes

Status: fixed
Found by: the tester of the core

**How it showed.** `testing/protocol/erasures.py --slow --seed 3` left two letters' values in a table of all three copies, 16 minutes after `erase`.

**Cause, by reading.** A search starts all of a copy's rounds at once. One asked the receiver what it had secured, and the others went by the answer of the search before, 300 s earlier.
And if the receiver had moved, the letters' time began again only at the next search.

**Fix.** The round of an erased group's outbox waits for the answer that is on its way. An erasure starts a round at once.

**Test.** `they_go_in_the_first_search_that_could_know_them_secured`, for the first half. The second has no test.

**Cost.** Such a round can wait for one call each minute. It was not timed.
