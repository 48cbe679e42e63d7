# 1716. A streamed read was judged by the next message's header

Status: fixed
Found by: the tester of the core

**How it showed.** A gRPC caller sent a lagging follower two batches on one stream. The first allowed no staleness and the second did. The first gave an old value in 8 of 8 tries.

**Cause.** A stream gathers the messages that have come for one barrier, and kept only the last header. Batches whose barriers ended together were also all read at the last one's store.

**Fix.** Headers are joined to the strictest: the highest `seen_seq` and waypoint, and the least staleness. A message whose header differs in anything else, or whose waypoint is on another line, begins the next batch. Batches are read together only at the same store and epoch.
Starting a batch at each new header was weighed. A busy client's `seen_seq` rises with nearly every message, so none would share a barrier.

**Test.** `each_message_of_a_stream_is_judged_by_its_own_header`, `each_stream_of_a_round_is_judged_by_its_own_header`, and wrong/streamed-read-is-judged-by-the-next-header. The change of store has no test.

**Cost.** A read that may be stale waits for the barrier of a strict one that came with it.
