# 41. Python's `close` hid the outcome of a commit in flight

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** The commit was saved, and its caller got `ValueError` or `CancelledError`.

**Cause.** The drivers let both pass by the logic that knows whether a commit was sent.

**Fix.** They throw them into it. A commit that may have been sent ends as `Unknown`, with its identity, and any other as `Refused`.

**Test.** `test_a_commit_under_way_is_unknown_when_its_client_closes` failed without the fix. `promise/python-close-hides-outcome` exits 0.

**Cost.** None known; not measured.
