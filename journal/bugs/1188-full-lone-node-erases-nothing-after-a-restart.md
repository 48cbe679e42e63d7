# 1188. NEW with 1122's fix: a full lone node finishes no erasure and no dump after a restart

Status: open
Found by: the tester of the fixes of identities

**Promise.** guarantees.md 5: "On a full disk it still opens, reads and deletes". groups.md: they wait only "until every pooled partition has answered".
**Trigger.** A lone node's disk is full, letters to one of its groups wait for room, and it is restarted. Every partition is up.
**Seen.** For *another* group, which never sent or got a letter: `dump` exits 1 and says to bring partitions back. `erase` deletes the keys, but exits 1 after its 15 s ("run `erase` again"). 2 of 2. The control (no restart) holds, and so does cec19030.
**Cause.** `deliver_again` answers only once all letters to the node have been *delivered*, also those that never had arrived. One that cannot be delivered keeps `awaits_letters` true for all of the node's groups.

Expected to fail: stuck/full-lone-node-erases-nothing-after-a-restart
