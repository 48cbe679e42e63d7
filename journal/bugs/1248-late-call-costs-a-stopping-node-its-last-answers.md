# 1248. A late call costs a stopping node its last answers

Status: fixed
Found by: the fixer of bug 1208, who read h2 for every way to a `PROTOCOL_ERROR` that `testing/protocol` had met twice

**How it shows.** A node gets SIGTERM. A caller opens a call just behind its answer to the node's last ping, and widens that call's window. The node closes the connection with `GOAWAY PROTOCOL_ERROR`, and its open calls get no answers.
No data is lost. 0.4.0 does the same, so bug 198's fix is not the cause. The control holds on both.

**Cause.** After its second `GOAWAY`, h2 0.4.21 ignores a later call's `HEADERS`, `DATA` and `RST_STREAM`. `recv_window_update` lacks that check, and finds the stream idle.

**Not shown:** that this is what `testing/protocol` met, though it does send SIGTERM. The script writes its own frames. Seven more runs of seed 72 held, six of them with h2's log, which had no such error. No caller hung in them.

**Wrong guess.** That grpcio resets a call before its `HEADERS`. A tap saw no frame out of order in over 30,000 calls with short deadlines, beside cancellations, pauses and a slow link.

**Fix.** `net/paced.rs` notes the last call that was opened before the answer to h2's last ping. It gives each later call's `WINDOW_UPDATE` an unknown kind, which h2 must ignore. For that it holds back a header that comes in parts.

**Test.** The script, and `only_a_late_calls_window_is_hidden_however_the_bytes_are_cut`.

**Cost.** It rests on h2's payload for that ping, and h2's version is already exact. The frames' headers were read there before. It was not timed.
