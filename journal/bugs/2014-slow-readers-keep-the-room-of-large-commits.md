# 2014. Slow readers keep the room in which others' commits are received

Status: fixed
Found by: the tester of the fixes at the limits

Caused by the fix of 1823. Promises: that room is for messages that are being received (docs/reference/limits.md), and Q36, that reads leave commits alone.

**Trigger.** No fault. Four gRPC callers each send one `ReadStream` message of 100,000 gets (32 MB), and go through the answers at 1,000 a second.

**How it showed.** 3 of 3: another client's commit of 3 MB had no answer in 20 s, and ended as unknown. On 0.6.0 it takes 0.0 s.

**Cause.** A large message kept the room that it was received in until it was answered, which goes at its caller's pace. Only messages that were still arriving were ever judged.

**Fix.** A message whose caller is found behind moves to `Use::Batches`, a share that nobody waits for. If that is full and others wait, its stream ends after 1 s as overloaded, and says why. One may stay, so that slow readers still get through. The same holds for a message that waits behind an earlier one of its stream. See [room before bytes](../storage/room.md).

**Test.** Those in `crates/server/src/net/stay.rs`, and the script `stuck/slow-readers-keep-the-room-of-large-commits`. Its commit now takes 0.0 s, with `many` too.

**Cost.** Once slow readers' messages fill both that share and the room for receiving, some of their streams end and must ask again. 0.6.0 served them all, with no bound on its memory.
