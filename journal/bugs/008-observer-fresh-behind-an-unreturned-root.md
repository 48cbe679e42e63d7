# 8. An observer said fresh while it lagged the node without bound

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Ten seconds after an expiry, or after a commit whose caller hung up, `get --dir` gave the old value as fresh.

**Cause.** The node published the time whenever its watermark was at the last returned root, although it had saved, and was
serving, a later one.

**Fix.** The ledger notes when each unreturned root was saved. No time after the oldest of those is published. A leader gives its
followers no last root once one has waited 100 ms, which with the observer's 0.8 s stays within the second.

**Test.** `unreturned::an_observer_is_stale_within_a_second_of_a_commit_whose_caller_has_gone` and
`unreturned::a_leader_tells_followers_of_no_last_root_while_a_later_one_waits`. On the old code the observer stayed fresh, and the
leader gave root 0. `retention::observers_see_an_expiry_only_once_a_commit_returns_it` asserted the wrong freshness, and now
asserts the right one. Both `promise/observer-fresh-behind-*` hold.

**Cost.** After an expiry on a store with no other commits, observers are stale (`silent`) until any commit returns, and `dump
--dir` and `backup --dir` fail. Their message names the empty commit.
