# 350. No backup could be restored onto ext4 with `fast_commit`

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** `restore` and `cluster restore` copied a backup, and then asked for a flag that they do not have. No release had it.

**Cause.** The fix of bug 46 refuses to open a store there, and a restore opens one with the default options.

**Fix.** A restore allows it. It makes no new commit, and whatever serves the result still refuses. Every other open has its caller's options.

**Test.** `ext4_with_fast_commit_takes_commits_only_on_request_and_can_always_be_read` in `crates/cli/tests/faults` now restores too, and failed there without the fix.

**Cost.** None.
