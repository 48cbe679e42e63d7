# 54. A bad sector was damage only to the scrub

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Reads of a leader's unreadable tables failed and were not passed on. An unreadable manifest kept a partition down after a restart of all.

**Cause.** EIO was a disk error, which is retried for ever. Only damage is repaired.

**Fix.** `disk/unreadable.rs` repeats a read that gives EIO, EBADMSG or EUCLEAN, 32 times or for 2 s. If it goes on failing while the file answers
other calls, it is damage. That covers every file of the store, the promise, and the cluster's files. Recovery never drops records that it
merely cannot read. A node that could not open its store for this reason tries again every 10 s while it has no leader.

**Test.** `damage::a_read_that_fails_once_is_repeated_and_one_that_goes_on_failing_is_damage`, which gets a plain I/O error without the fix, and in the cluster's simulator
`unreadable::two_nodes_that_could_not_read_their_stores_for_a_while_need_no_operator`, which fails without the retry of the open.
`stuck/bad-sector-is-never-repaired` holds. It had to be ported: it required that the leader stay for 2 s, and now that node finds the damage in
the background and hands over.

**What failed.** With one retry, as proposed, the sweeps and both kinds of storm failed: a disk that fails for a while passed for a damaged one, and
healthy replicas gave up their copies. They pass unchanged now.

**Cost.** An outage in which reads fail while `stat` is served from memory still counts as damage. A replica then fetches what it had, and a lone node shows
damage until its scrub or a restart finds the file whole.
