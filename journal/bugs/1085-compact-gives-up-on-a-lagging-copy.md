# 1085. `compact` gives up on a copy that lags for a moment

Status: fixed
Found by: CI, on a starved machine

**How it showed.** `compact` straight after 48 MB of puts failed with "too far behind its leader to answer in time". It was seen in several scripts, and never filed.

**Cause.** A compaction begins with a read barrier. Every other call tries again when that fails, on any copy. This one must reach a certain copy, so it went around that code, and had no second try.

**Fix.** While the copy still follows, it is asked again for as long as the client's timeout. Purges share the call.

**Test.** `a_compaction_and_a_purge_wait_for_a_copy_that_lags`, which failed before.

**What failed.** A first version asked leaders again too, so a purge waited for a fetch that it should have named.

**Cost.** A copy that serves and never catches up is now reported only after the timeout.
