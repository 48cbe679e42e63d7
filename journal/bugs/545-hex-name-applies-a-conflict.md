# 545. Under a name of 24 hex digits, a conflict applied when it was repeated

Status: fixed
Found by: the review of 25a65f45

**How it showed.** A commit got *conflict*, another was saved, and the node was killed. The repeat then applied. With any other name it was refused.

**Cause.** The store took such a name with a `since`, as an ObjectId is, for one that its own clients made. They never repeat an answered commit, so it put off listing the number until the
answer was due (137). A change that was ordered in between did not list it.

**Fix.** The store no longer looks at a name. Every number that changed nothing is listed by the next change, unless its identity has `born`, which needs no listing
([identities](../clients/identities.md#one-fence-for-each-commit)). The same guess is gone from 546 and 245.

**Test.** `unchanged::a_conflict_is_listed_by_the_next_change_whatever_its_name` failed before. `lose/hex-name-applies-a-conflict` holds.
