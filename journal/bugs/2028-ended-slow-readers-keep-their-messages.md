# 2028. A slow reader's stream that is ended keeps its message, so a node's memory grows by 90 MB a second

Status: fixed
Found by: the tester of the record

Caused by the fix of 2014. Promise: Q274, "A node stays within `--memory` plus 128 MiB" (docs/reference/limits.md). Bug 1199 allows only 136 MiB more.

**Trigger.** No fault. Twelve gRPC callers each send one `ReadStream` message of 32 MB, in 50 wide queries (2,000 gets each), and read the answers at 1 MB a second. One that is told "ask again" does so.

**How it showed.** 4 of 4 on the build with that fix, with `--memory 256MiB`: the peak is 1.8 GiB after 20 s and 3.5 GiB after 40 s, and still rises. That is about one message for each stream that was ended.
With `control` (the same gets as narrow queries) it is 171 MiB. The build before it stays at 187. 8c068549 and 0.6.0 stay flat at 530, which is one message for each caller.

**Cause.** By reading. When `Stay::during` ends a stream, the message's room is given back at once, but each `answer_wide` task (`crates/server/src/service/read_stream.rs`) still holds the message. Those wait in `Allowance::take_large` (`net/outflow.rs`), which does not look whether the stream has ended. `waive` lets them through only one at a time, since each takes all 8 MiB, and each then waits up to 2 s for `Use::Readers`, which the slow readers have filled. So 50 queries keep 32 MB uncounted for up to 100 s.

**Also.** Callers that ask again refill the queue for the room, so beside 24 of them a commit of 3 MB waits 8 to 10 s (8c068549: 0.0 s, The build before it: over 20 s).

**Fix.** A wide query ends with its stream. The wait of large commits beside callers that keep asking again is left, as lead 2029.

**Test.** The script. It measures a peak, and CI does not run it.

**Cost.** None.
