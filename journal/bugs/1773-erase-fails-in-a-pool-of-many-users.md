# 1773. `erase` fails in a pool of many users

Status: fixed
Found by: the tester of timers and holds

**Trigger.** Plain use. A partition has five million groups of one small key each, and no letters. It has 256 shards and 32 MiB.

**How it showed.** 2 of 2. `erase` deletes the keys, fails after 30 s, and compacts nothing. It says to run it again, and that fails too. It blames a partition that is healthy. The control, with 1,000 groups, takes 0.1 s. With 4,096 shards, 1 GiB and a timer for each user, one erasure took 9 s at a million users, and 19 to 28 s at 2.5 million.

**Cause.** `Host::outboxes` in `crates/groups/src/host.rs` seeks through every group of every range for letters to the erased one. `drain` and `release` each do so, in every partition. `drain` must end within one timeout, and keeps no progress.

**Fix.** A stored index lists each outbox by its receiver, so an erasure makes a few seeks in each range. `compact --group`, purges and recalls use it too. A copy of 0.6.0 is walked as before until the level has risen and its leader has listed it. See [the decision](../groups/outbox-index.md).

**Test.** `no_search_looks_at_other_groups_nor_one_for_waiting_letters_at_kept_ones`, in `testing/groups-sim/tests/storms/index.rs`, counts the scans. `stuck/letters-and-rules-of-the-last-release-join-the-index` covers the upgrade.

**Cost.** That of the index, which [the decision](../groups/outbox-index.md) gives.
