# 1719. A snapshot that was cut short looked whole over HTTP/1.0

Status: fixed
Found by: a public report about another product, tried here

**How it showed.** A gateway was killed during `snapshot&no_follow`. Behind nginx, which speaks HTTP/1.0 to its backends, `curl --fail` exited with 0 and 6% of the keys.

**Cause.** Only the last chunk marked a feed's end, and HTTP/1.0 has no chunks. The system closes a dead process's sockets in order.

**Fix.** From an HTTP/1.0 request until its answer has ended, the socket has a linger of 0, so any close resets it. That covers a kill, a slow reader's cut, a lapsed certificate and the end of a stop, for plain feeds too. A proxy for TCP may still turn a reset into a close, so the cursor line of a feed of groups also says `caught_up`.
Refusing HTTP/1.0 would have broken nginx's default. A last line of its own would have broken the readers of plain feeds, in which each line is a commit.

**Test.** `test_a_feed_with_no_chunks_closes_in_order_only_once_it_has_ended`, and wrong/cut-snapshot-looks-whole-over-http-1-0.

**Cost.** Two system calls for each HTTP/1.0 connection.
