# 176. An `append` was numbered after a key that its own commit deleted, which format.md did not say

Status: fixed
Found by: the tester who checked a record against every promise

**How it showed.** A model that followed format.md got another key, and so another root.

**Cause.** The manual was silent. The store, and the simulator's model, count the keys from before the commit.

**Fix.** format.md, cli.md and `Op::Append` now say so. Changing the rule would change the roots that a released store gives for
the same commits.

**Test.** `promise/append-counts-a-key-it-deleted` was ported to require the documented number.

**Cost.** None.
