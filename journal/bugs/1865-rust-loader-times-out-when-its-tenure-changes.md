# 1865. A Rust loader's queue was refused when its range got a new tenure

Status: fixed
Found by: the tester of the clients

**How it showed.** A queue of 12 s moved steadily, with a timeout of 2 s. A legal hold renewed the deed, and about 1,200 of 3,000 commits were refused: "no partition served this group in 2s".

**Cause.** Commits that came back as moved waited in the router, which counted their time from their calls. Only the lane knew of loaders.

**Fix.** When a loader's commit comes back, or others wait for an ended way to drain, the router's timeouts count from when a commit last ran. Counting from any commit at any time was rejected: `apply` is a loader, and a trickle of lines for a live partition would have kept it waiting for a dead one.

**Test.** `a_loaders_commit_that_comes_back_has_a_timeout_from_when_its_queue_last_moved` in `crates/client/src/groups/router.rs`. It takes the place of the script, which had to compile a program.

**Cost.** A move can put off a loader's timeouts in another partition, by one timeout.
