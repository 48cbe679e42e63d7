# 1984. After a planned switch, a busy client failed requests

Status: fixed
Found by: the measurement of a standby region, where a switch at 25,000 commits/s failed 59,272 requests

**How it showed.** With no switch at all, one client that was 80 ms from a lone node failed 545,770 requests in 12 s at that rate. Four clients that shared the load failed none.

**Cause.** Each commit comes with 1,246 bytes of answers, nearly all for its reads. That is 31 MB/s, and a call's window of 2 MiB carries 26 at that distance.

**Fix.** A client doubles a direct call's window with its first credit. That needs no packet of its own, and no change in the node. The one client then failed none (2 of 2).
A larger first window did as well, but both sides would have had to agree on it. More than 4 MiB would gain nothing under Linux's default limits.

**Test.** `a_busy_calls_answers_get_twice_the_window` in the wire's direct calls. The script is `stuck/far-client-is-held-to-one-window`.

**Cost.** A busy stream may have 2 MiB more on its way to a client, within the same 16 MiB for the connection.

**Not shown.** The first run had four clients and six copies behind one proxy, so this is probably not all of its cause. That needs over eight cores, and was not run again. It stays a lead.
