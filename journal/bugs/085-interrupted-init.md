# 85. An interrupted `cluster init` could not be finished

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** The second run took the empty store that the first had left for a seed that needs a number.

**Cause.** A caller that hung up cancelled the creation between making the store and recording the seat.

**Fix.** That work goes on without its caller. A store with no commit, as a crash can still leave, needs no number. The command
waits a moment for a node that is making its store.

**Test.** `init_finishes_on_the_empty_store_that_an_interrupted_one_left`, which fails with the binary of 5e87bd0.
`promise/interrupted-init-cannot-be-finished` exits 0.

**Cost.** None.
