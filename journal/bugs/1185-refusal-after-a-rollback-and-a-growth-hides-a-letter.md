# 1185. After a lone node's rollback and growth, a commit whose letter arrived is called refused (the rest of 1124)

Status: open
Found by: the fixer of 1124

**Promise.** A refused commit had no effect.

**Trigger.** As 1124, but the group has replicas by the time of the retry, through a growth or a move. The identity is bare, an `Unknown`'s, or put together by hand, as for `apply`.
By the code, a commit with conditions and no `born` from a client of 0.4.0 needs no growth, and a bare one needs only a move to another lone node.

**Cause.** Nothing in such an identity says that a lone node may have run it, and the group does not remember that it was on one.

**To try.** A range could carry that through moves and growth. Every later election would then leave such commits *unknown*, unless the identity can show that it is newer.

Expected to fail: wrong/refusal-after-a-rollback-and-a-growth-hides-a-letter
