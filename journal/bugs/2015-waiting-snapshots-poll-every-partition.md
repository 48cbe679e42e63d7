# 2015. Each snapshot that waits for a gateway's turn polls every partition

Status: fixed
Found by: the tester of the fixes at the limits

Caused by the fix of 1826. Promises: snapshots "wait their turn" (docs/building/gateway.md), and Q50, "A slow consumer costs a node nothing".

**Trigger.** No fault. 600 callers start a `snapshot` feed of one group through a gateway, in a pool of 24 partitions. Those that have a turn are slow, so the rest wait.

**How it showed.** 2 of 2: the 23 partitions that do not hold the group take 0.7 to 0.9 cores, and the gateway 1.3 to 1.7, for no work. A small commit takes 6 to 10 ms instead of 2. With `control`, and on 8c068549, those are 0.14 and 0.01 cores. It is feeds times partitions times four calls a second, each behind a read barrier, so a reconnect storm in a pool of 300 should swamp the gateway (not run).

**Cause.** `Nodes::partitions(again)` in `crates/client/src/groups/feed.rs` used to wait for a turn, since "the positions may only be waiting for their turn". It now takes only the feed's own semaphore, of which a group's feed uses one permit in four. So while `Find` waits for the shared turn, `Search::plan` lists and asks all other partitions every 250 ms. That is also why such a feed ends with an unrelated dead partition's error (`dead-partitions-snapshots-take-a-gateways-turns`).

**Fix.** With [2009](2009-dead-partitions-snapshots-take-a-gateways-turns.md): a group's feed looks no further while its snapshot waits.

**Test.** The script, in which the gateway now takes 0.08 cores. It measures processor time, so CI does not run it.

**Cost.** None.
