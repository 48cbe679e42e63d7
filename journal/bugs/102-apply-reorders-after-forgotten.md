# 102. `apply --dir` applied lines out of order after an *unknown*

Status: fixed
Found by: the tester of the store

**How it showed.** A key kept an older line's value, with no fault.

**Cause.** The writer began a new stream at each *unknown*, while the old one's commits still waited for the disk. A forgotten identity does not even
end a stream.

**Fix.** A stream is renewed only if it has ended, once, and after all of its commits have been answered.

**Test.** `lines_keep_their_order_around_forgotten_identities` found the `seq`s out of order without the fix. `lose/apply-reorders-after-forgotten`
exits 0, five times in a row.

**Cost.** A lock for each commit of `--dir`; not measured.
