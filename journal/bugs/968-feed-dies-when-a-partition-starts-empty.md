# 968. Feed dies when a partition starts empty

Status: fixed
Found by: the tester of the clients

**How it showed.** After a partition was recreated empty, running feeds and saved cursors failed for good, with no `reset`.

**Cause.** An empty recreation draws a new store id, and the feed took any other id for a wrong address.

**Fix.** A pool's cursor records its cluster, once the feed is new or has caught up there. In that cluster, another store means a reset.

**Test.** Its script, which CI runs. `upgrade::pool` resumes from a cursor of 0.4.0.

**Cost.** Up to 14 more characters in a cursor.

**Wrong guesses.** A generation above 0 would have needed no new field, but would have taken another cluster's cursor for a reset.

**What is left.** A cursor of 0.4.0 names no cluster, so it is still refused if a partition was recreated empty before its feed next catches up.
