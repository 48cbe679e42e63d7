# 209. After a commit too large for its link, a Python client never committed again

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** Each later commit was refused after its whole timeout. The first fix of 4 caused it.

**Cause.** A later commit first sent the unknown one again, whole, within its own time.

**Fix.** Under the client's own names, an empty commit with the next number shuts the unknown one out. A caller's next number is not ours to use, so
that commit is still sent again. If it is large and two such tries run out, an empty commit takes its own number. A later commit of the same name
needs neither.

**Test.** `test_a_commit_that_is_too_large_for_its_link_holds_up_no_others` failed both ways without the fix. The finder's script exits 0.

**Cost.** A commit that was shut out and had not arrived answers its retry as refused, or as invalid where its number was taken.

**What failed.** Taking a caller's own number made its retry invalid. That part was replaced: see 229.
