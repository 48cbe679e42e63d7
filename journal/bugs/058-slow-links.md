# 58. Slow links carried each batch five times, or never

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a reset, each probe sent its whole entry again. At 400 kB/s, one commit of 4 MiB stopped all others for good.

**Cause.** A probe was repeated with its entries every 150 ms. And the connection's pings waited behind the data, timed out, and broke it.

**Fix.** A repeated probe is empty, and a follower that is writing does not repeat its old answer. The entries' connection has no pings. It is dialled
again when the heartbeats' connection is, or when nothing reaches the follower.

**Test.** `progress::a_slow_link_keeps_its_leader_and_carries_a_lost_entry_once_more`: without the fix the entry was sent many times. Both
reproductions hold, and only the second shows the pings.

Script in CI: stuck/very-slow-link-never-carries-a-commit

**What failed.** Making the first probe empty too cost a round trip after each rejection, which a story about a lost acknowledgement rightly refused.

**Cost.** None.
