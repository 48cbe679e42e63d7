# 23. A purge left a deleted or expired value in a live table

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** `compact --purge` exited with 0, and a table still had the value, when a range delete or any flush came while
it ran.

**Cause.** A merge moves a table unread if it overlaps no other. A newer range delete could drop the tombstone's table from under
the merge, and a flush before the first step made the merge ignore the floors. Either left the value's table alone.

**Fix.** A merge that began with all runs rewrites every table that a floor or a newer run's range delete touches, and honours
those deletes. That holds for `compact` as for a purge.

**Test.** `tree::tests::erasure` forces both orders. On the old code 60 and 61 values were left, for 50 and 31.
`purges_leave_no_removed_value` in the differential test does it on real threads. `promise/purge-keeps-deleted-value` holds.

**Cost.** Such a merge may rewrite a table that it would have moved. Not measured.
