# 587. `compact` leaves a deleted value on sound copies while another is down

Status: fixed
Found by: a tester of failures at peak

**How it showed.** Beside a stopped or fetching follower every `compact --shard` exited 1, and one or both sound copies kept the value.

**Cause.** The first error dropped the calls to the other copies.

**Fix.** Every call runs to its end. A copy that does not serve is named in `held_by`, as in a purge. Any other failure still fails the command.

Tests: `purge::a_copy_that_is_down_stops_no_other_s_compaction`, promise/compact-of-a-shard-fails-beside-a-fetch
