# 244. During an upgrade, a saved commit with two appends was answered `invalid`

Status: fixed
Found by: the tester of the store's later fixes

**How it showed.** A new leader saved the commit and died, and its retry at a leader of 0.2.0 was called invalid. The first fix of
bug 177 caused it, and no release had it.

**Cause.** 0.2.0 checks a commit before it looks for its identity, so no later release may take a commit that it calls invalid.

**Fix.** That fix was undone.

**Test.** `appends::two_appends_to_one_prefix_are_invalid_as_in_every_release`. The tester's script was not run again.

**Cost.** Such a commit stays invalid.
