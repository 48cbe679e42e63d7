# 2009. A dead partition's snapshots take a gateway's turns and room from sound groups

Status: fixed
Found by: the tester of the fixes at the limits

Caused by the fix of 1826. Promise: Q49, "A partition that is down holds up only its own groups" (docs/building/feeds.md).

**Trigger.** 200 prompt callers start `snapshot` feeds of a group of 20 MB through one gateway of 256 MiB. Its partition dies, or is paused, while they wait for their turns. The default 1 GiB fails too, with 700 callers (`MEMORY=1GiB FEEDS=700`).

**How it showed.** The snapshot of a group of one key in a sound partition fails, for about 30 s.
After a kill it ends as "overloaded: its memory is full" (3 of 3). With `pause` it waits 30 s, and ends with "partition 1 gave no answer", a partition that it does not need (2 of 2).
With `control` (killed before the callers come) it takes 0.0 s. So it does on 8c068549, with a kill and with a pause.

**Cause.** In `crates/client/src/groups/feed.rs`:
1. The shared turns are one queue for all partitions. Each waiter of the dead partition keeps one for `ASK_TIMEOUT`, and a dump that had begun on a paused node keeps its own until its stream fails.
2. `dump` takes `SNAPSHOT_BYTES` (2.5 MiB) before it opens. `dump_in_turn` gives the turn back after 2 s, but the opening keeps that room for the whole `--timeout`. So 38 of them fill the room.
3. `partitions(again)` no longer waits for a turn that is shared. A group's feed that waits for one thus asks every partition four times a second, and any dead one's error ends it.

**Fix.** One partition's snapshots have at most half of the turns, and take their room only once it has answered. A group's feed that waits for a turn asks no other partition. Two partitions that fall silent in mid-dump can still hold all turns until their streams fail.

**Test.** The script, with a killed partition. It holds with `pause` too.

**Cost.** A pool of one partition has half as many snapshots read at once.
