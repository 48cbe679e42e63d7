# 335. After a disk error and a restart, finding out applied an `Unknown` Python commit over a later one

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** As 311, for 18 to 24 of 24 clients, if the node's disk failed while each made its next commit.

**Cause.** The empty commit that shuts the unknown one out was refused with a failed batch. The client took any verdict as lasting.

**Fix.** The later commit is refused with it, and the next one sends another empty commit, under the next number.

**Test.** The two orders of `test_finding_out_applies_no_commit_behind_a_later_one` that have a refusal failed without the fix.
`lose/refused-stand-in-frees-an-unknown-commit` exits 0.

**Cost.** None known.
