# 903. Finding out about an unknown commit applies it behind a later one

Status: fixed
Found by: the tester of stated limits

**How it showed.** A commit with the caller's own identity ended as `Unknown`, and the node restarted. The client saved a later value. `commit(commit, error.identity)` then replaced it.

**Cause.** The client drops a waiting commit at a new fence. `error.identity` had no `born`, so the repeat was a first attempt.

**Fix.** Every identity in `Unknown` has `born`: the fence of its last attempt, or 0 if it had none. In a group it is the sum of that fence and the tenure, and travels as `group_born` ([why](../clients/born-in-groups.md)).

**Test.** `test_finding_out_under_your_own_identity_passes_no_later_commit` in `python/tests/test_identities.py` fails on 0.4.0. `lose/resent-unknown-commit-passes-a-later-one` and its control hold.

**What failed.** The first form kept a caller's own `born` even if the commit had timed out in the client's queue. Finding out then ran it, behind later commits.
`test_order.py` showed that once its exception for own identities was taken out.

**Cost.** Such a commit that was not saved is now `Refused` after a failover, or if it was never sent, and needs a new number. Speed was not measured.

**In Rust.** Its error has no identity, and a new field would break every `match`. So `Client::attempt` gives that beside the outcome. `order::finding_out_about_a_bare_identity_passes_no_later_commit` shows it.
