# 1221. A group's dump exits with 0, and lacks letters that the group sent to itself

Status: open
Found by: the tester of the core

**Promise.** P116, P109: "No dump has waiting letters, so a dump of their sender fails." Stopping the writes and dumping senders first loses none.

**Trigger.** No fault. A group sends letters to itself, as a service does that treats all readers alike. The writes stop, and `dump --addr --group` runs at once.

**Seen.** 3 of 3 on fd5f8b51, three copies with 5 ms syncs: exit 0 with 6 of 10, 17 of 20 and 3 of 10 letters. A load of that dump lacks the rest for good. The control waits 2 s, and holds.

**Cause.** `dump_group` (`server/src/pool/queries.rs`) takes its snapshot, and then gives the letters 500 ms to arrive in the *live* store. That is sound only if the receiver is dumped later. By reading, `of_directory` has the same gap: it checks `waits_within` only when no group is named.

Expected to fail: wrong/dump-drops-a-groups-letters-to-itself
