# 1968. A test gives its set-up half a second

Status: fixed
Found by: CI

**How it showed.** Beside a clean build, `a_client_that_knows_of_a_recreation_is_never_answered_by_the_old_nodes` failed once: its first commit had no answer in 500 ms.

**Cause.** Probably the machine, since that commit took 5 to 24 ms in 600 more runs. A stall in the client's search is not ruled out. The test's clients have that timeout for the requests that must fail.

**Fix.** A patient client saves the first commit. The impatient one repeats an empty commit until it has a stream, and its last read until the error is not a timeout. An answer to that read still fails the test.

**Test.** That one. Nobody else has read the change.

**Cost.** None.
