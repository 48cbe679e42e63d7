# 1185. After a lone node's rollback and growth, a commit whose letter arrived was called refused (the rest of 1124)

Status: partly fixed
Found by: the fixer of 1124

**How it showed.** As 1124, but the group had replicas by the time of the retry, through a growth or a move. The identity was bare, an `Unknown`'s, or put together by hand, as for `apply`.

**Cause.** Nothing in such an identity said that a lone node may have run it, and the group did not remember that it was on one.

**Fix.** Both are now recorded. A writer that votes alone draws its fence from a range of its own, so each `born` that it gives shows that anywhere.
The fence is also the line in its records, so a store knows its past through growth, and a move notes that at its target, as `s/lone`. That is what an identity with no `born` goes by.

**Rejected on paper.** To raise `revived` when a group leaves a lone node would reset its feeds. To go only by the group's past would leave `identity()`'s commits *unknown* at each later election.
To doubt every bare identity would cost pools that never had a lone node.

**Test.** The script asks with four kinds of identity, and each was refused before. With `moved` it goes through two moves, and a later identity must still be refused. Script in CI: wrong/refusal-after-a-rollback-and-a-growth-hides-a-letter

**Cost.** In a partition with such a past, an unsaved commit with letters and no `born` is *unknown* for good, where it was refused. A lone run's fence has 48 random bits, and any other 63. A move asks its source twice more, once under the seal. That was not timed.

**What is left.** A commit with conditions or `skip_unchanged`, and no `born`, comes only by gRPC or from a client of 0.4.0. Its retry after a rollback has the same bytes, and meets the same disk, as a first attempt after a plain restart.
To doubt it would deny those callers every conflict, which was bug 1152. Only its receivers could tell, and asking them was not built. Nor do the fences and lines that 0.4.0 drew show a lone node.

Known issue: if a lone node starts on an older copy of its directory, a commit whose letter arrived can be called a conflict or refused, if it has conditions and no `born`, or 0.4.0 ran it. Sent anew, the letter applies twice. Make identities with `identity()`.

Expected to fail: wrong/conflict-with-no-born-hides-a-lone-nodes-letter
