# 1208. Small messages behind a stream that the node has ended still close the whole connection (the rest of 198; not a regression)

Status: fixed
Found by: the tester of the fixes of connections

**Promise.** 198's: a caller that keeps to flow control keeps its connection.
**Trigger.** grpcio; small commits, one to a message, are in flight on a stream that the node ends (here a wrong partition). A Watch shares the channel.
**Seen.** The feed dies with `GOAWAY 11 too_many_data_frames`: at the first such stream beside 300 idle connections, at the sixth with none (`alone`). With 300-byte values it outlives 20. No data is lost.
**Cause.** h2's `recv_data` returns `Charge` for frames that it ignores (`!stream.is_recv`, or reset locally), and nothing releases that charge, so it adds up over the connection's life. `Drop for Inflow` aborts the pump, and so leaves the rest of the window to that path.

**Fix.** h2 gets no budget for small frames (`net/caller.rs`). The node already bounds what that budget is for: h2 holds two turns' frames at most (`paced.rs`), and drops an ended call's at once.

**Test.** `connections::small_frames_behind_a_call_that_the_node_has_ended_keep_their_connection` failed before. `promise/ended-streams-small-frames-close-the-connection` holds.

**Elsewhere.** h2 has two more counts that never go down: 100 empty frames, and 1,024 resets of its own, such as for a frame on a call that ended 5 s ago. They guard against floods, no client was seen to reach them, and they stay.

**Cost.** None was seen. It was not timed.
