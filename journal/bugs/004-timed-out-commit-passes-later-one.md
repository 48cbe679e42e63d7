# 4. A commit that timed out overwrote its client's later commit

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A commit ended as unknown in an outage, a later one of another client name was saved over a new connection, and then the delayed
bytes arrived and applied.

**Cause.** Both clients forgot a sent commit when its time ran out. Only a later commit of the same name stops it in the store, and Python never
reuses the name of an unknown commit.

**Fix.** Its caller is told *unknown*, and the commit keeps its place. Rust sends it again at once, and Python ahead of the next commit, also after a
cancellation. It is dropped unsent if the leader's fence has changed, since no earlier attempt can then run.

**Test.** `a_commit_that_timed_out_does_not_land_behind_a_later_one`, in Rust and in Python. Without the fix the key held the earlier value.
`a_commit_that_timed_out_is_not_sent_again_once_it_is_fenced_off` guards the other side. `lose/timed-out-commit-passes-later-one` exits 0.

**Cost.** After an outage of the network alone, an unknown commit now applies where it might have been lost. It holds its room in the queue until
then. Speed was not measured.

**What failed.** Sending a large commit again could block a Python client for good. It now shuts the commit out where it can: see 209.
