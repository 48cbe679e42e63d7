# 2016. Large commits arrive one link at a time, and a near one waits behind all far ones

Status: fixed
Found by: the tester of the fixes at the limits

Caused by the fix of 1821. Promise: messages that are being received have 120 MiB (docs/reference/limits.md).

**Trigger.** No fault. Three clients send commits of 30 MB, each over its own link of 5 MB a second, to an idle node with 256 MiB.

**How it showed.** 3 of 3: a near client's commit of 3 MB waited 8 to 10 s, where 0.6.0 takes 0.0 s. With eight senders it waited 28 s, and 10 of their own 16 commits ended as unknown.

**Cause.** A message kept its whole length of `Use::Arrivals` for as long as it came at 4 MiB a second, which is 7 s for one of 30 MB.

**Fix.** It keeps that room only while it is on course to come whole within 250 ms, whatever its size. One that trickles gives it back after about 50 ms, and counts again once it has come. See [room before bytes](../storage/room.md).

**Test.** `no_senders_pace_keeps_another_waiting_for_over_a_turn` in `crates/server/src/net/arrival.rs`. In `stuck/large-commits-arrive-one-link-at-a-time` the near commit now takes 0.0 s. With eight senders, who fill the 120 MiB, it takes 4.0 s. That wait is the manual's, and 0.6.0 has it too.

**Cost.** More senders count as slow, and so are bounded only by the room for messages that are being received, as on 0.6.0.
