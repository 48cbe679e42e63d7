# 1008. A sole survivor saves commits on one disk

Status: fixed
Found by: a reading of the limits that the manual and the journal admit

**How it showed.** After a forced recovery with one survivor, commits were confirmed with one copy, until a replacement had caught up.

**Cause.** One voter is a quorum.

**Fix.** The recovery marks the membership, and its leader refuses callers' commits until a second node votes, unless the operator gave `--one-copy`.
A lone node that grows is left as it is: it had one copy before.

**Test.** `fleet::membership::one_survivor_waits_until_an_operator_accepts_the_risk` required such a commit, and now forbids it.

**Cost.** Commits are out for as long as a copy takes. A pool's own commits did not wait (1055).
