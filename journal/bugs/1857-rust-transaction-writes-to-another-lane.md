# 1857. A Rust transaction wrote to another lane than its commit named

Status: fixed
Found by: the tester of the clients

**How it showed.** The body read lane `c/9`, and gave a commit that was built `in_group` for `u/bob`. It got a receipt. The title of `c/9` was overwritten, and `u/bob` had nothing.

**Cause.** `transact` replaced the commit's group by its own, so the commit's lane numbers meant other lanes. A commit of another group was saved in the transaction's in the same way.

**Fix.** The commit keeps its group, and the reads' conditions get their numbers in that. A commit of another group is invalid. If its list of lanes is the start of the transaction's, both numberings agree, and the longer is used, as before.

**Test.** `a_transactions_commit_keeps_its_own_lanes_and_its_guards_keep_theirs` in `crates/cli/tests/cli/groups/rust.rs`. It takes the place of the script, which had to compile a program.

**Cost.** A transaction with no group can no longer give a group's commit, even if it has read nothing.
