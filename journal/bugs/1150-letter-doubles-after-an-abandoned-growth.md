# 1150. Letter doubles after an abandoned growth

Status: open
Found by: the tester of the tables and growth

**Promise.** Each letter applies once (groups.md). Bug 1120 by another way in.

**Trigger.** As 1120, but the lone sender once had `add-replicas` and `--abandon`. The snapshot is from its present run.

**Seen.** 3 of 3: debit 1, credit 2 at a healthy partition. Control (never grew, same rollback), 1 of 1: credit 1.

**Cause, by reading.** `Author::of` (crates/groups/src/post.rs) leaves no stub if `store.is_replica()`. A store stays a replica after an abandoned growth, and is one during a growth, though it has one copy and can go back with no revival. It should ask whether the node votes alone.

Expected to fail: wrong/letter-doubles-after-an-abandoned-growth
