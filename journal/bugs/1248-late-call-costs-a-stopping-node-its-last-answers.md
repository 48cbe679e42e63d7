# 1248. A late call costs a stopping node its last answers

Status: open
Found by: the fixer of bug 1208, who read h2 for every way to a `PROTOCOL_ERROR` that `testing/protocol` had met twice

**How it shows.** A node gets SIGTERM. A caller opens a call just behind its answer to the node's last ping, and widens that call's window. The node closes the connection with `GOAWAY PROTOCOL_ERROR`, and its open calls get no answers.
No data is lost. 0.4.0 does the same, so bug 198's fix is not the cause. The control holds on both.

**Cause.** After its second `GOAWAY`, h2 0.4.21 ignores a later call's `HEADERS`, `DATA` and `RST_STREAM`. `recv_window_update` lacks that check, and finds the stream idle.

**Not shown:** that this is what `testing/protocol` met, though it does send SIGTERM. The script writes its own frames. Seven more runs of seed 72 held, six of them with h2's log, which had no such error. No caller hung in them.

**Wrong guess.** That grpcio resets a call before its `HEADERS`. A tap saw no frame out of order in over 30,000 calls with short deadlines, beside cancellations, pauses and a slow link.

**No fix was tried,** for lack of time. `net/paced.rs` could hide those frames from h2, but would have to hold back a header that comes in parts, and know h2's last call.

Known issue: A call that begins just as a node stops can close its connection with `PROTOCOL_ERROR`. The connection's other calls then get no answers, as after a crash.

Expected to fail: promise/late-call-costs-a-stopping-node-its-last-answers
