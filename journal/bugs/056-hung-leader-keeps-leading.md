# 56. A leader whose reads hung kept leading

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Gets and conditional commits timed out, with two healthy copies at hand, and `cluster status --check` passed.

**Cause.** Only the leader's writes were watched.

**Fix.** The store counts its reads under way, in two generations. A replica with one that has not returned for 5 s reports a stall, hands over if it
leads, and is no heir.

**Test.** `one_read_that_hangs_shows_among_others_that_return` in `crates/store` tests the count. A simulated read cannot hang, so the reproductions,
which failed before and hold now, test the rest.

Script in CI: stuck/hung-leader-stops-reads

**What failed.** Nothing was tried before this.

**Cost.** Two atomic operations for each read that may block. Not measured.
