# 1185. After a lone node's rollback and growth, a commit whose letter arrived was called refused (the rest of 1124)

Status: fixed
Found by: the fixer of 1124

**How it showed.** As 1124, but the group had replicas by the time of the retry, through a growth or a move. The identity was bare, an `Unknown`'s, or put together by hand, as for `apply`.

**Cause.** Nothing in such an identity said that a lone node may have run it, and the group did not remember that it was on one.

**Fix.** Both are now recorded. A writer that votes alone draws its fence from a range of its own, so each `born` that it gives shows that anywhere.
The fence is also the line in its records, so a store knows its past through growth, and a move notes that at its target, as `s/lone`. That is what an identity with no `born` goes by.

**Rejected on paper.** To raise `revived` when a group leaves a lone node would reset its feeds. To go only by the group's past would leave `identity()`'s commits *unknown* at each later election.
To doubt every bare identity would cost pools that never had a lone node.

**Test.** The script asks with four kinds of identity, and each was refused before. With `moved` it goes through two moves, and a later identity must still be refused. Script in CI: wrong/refusal-after-a-rollback-and-a-growth-hides-a-letter

**Cost.** In a partition with such a past, an unsaved commit with letters and no `born` is *unknown* for good, where it was refused. A lone run's fence has 48 random bits, and any other 63. A move asks its source twice more, once under the seal. That was not timed.

**The rest.** A commit with conditions or `skip_unchanged`, and no `born`, came only by gRPC or from a client of 0.4.0, and was let through by its `user-agent`. Its retry after a rollback looked like a first attempt, so it could be called a conflict.
It is now invalid from every caller, so it posts no letter. If 0.5.0 may have run it, the answer is *unknown* like any bare identity's. `Agent` and `asks_once` are gone.

**`moved`.** The header also chose whether `moved` was *refused* or *unknown* on a stream (922). Clients of 0.5.0 follow a group only when refused, and cannot send a new field. They always name the tenure, so that field decides now.
A gRPC caller that names it too is told *refused* where it was told *unknown*. The manual gave both answers the same next step.

**Test.** `retries::conditions_need_born_whatever_the_caller_calls_itself`, and `test_only_a_named_tenure_makes_a_streams_moved_a_refusal` in Python, each under several headers. Script in CI: wrong/conflict-with-no-born-hides-a-lone-nodes-letter

**Cost.** Clients from before 0.5.0 lose those commits (1033, 1152). Each message of a stream allocates a byte for each commit.

**Since then** a lone node [notes its position](../control/notes.md), so the ranges and `s/lone` above speak only of what 0.5.0 has run. A commit that a lone node of 0.4.0 left *unknown* cannot be told from others, so the changelog asks to settle those before the upgrade.
