# 1084. `--snapshot` with a cursor gives no keys, and no error

Status: fixed
Found by: the tester of the record

**Promise.** P195. feeds.md: "With `snapshot`, it first gives each group's keys". The flag's help: "Print each group's keys before its commits". Minor.

**Trigger.** No fault. A consumer that had followed without a snapshot resumes from its cursor, and now asks for one.

**Seen.** 3 of 3 runs; the control holds. It exits 0 with only the later commits, so the copy lacks all older keys. Python's `follow(cursor, snapshot=True)` does the same (once).

**Cause.** `PoolCursor::new` (crates/groups/src/feed/cursor.rs) sets `dumps` and leaves the legs placed.

**Fix.** A cursor that had no snapshot, and is asked for one, gives a reset and then the keys. One that had a snapshot goes on as before.

**Test.** `promise/snapshot-after-a-cursor-gives-no-keys` fails without it. `a_cursor_gets_the_snapshot_that_is_asked_for_unless_it_has_had_one` has the four cases.

**Cost.** Such a feed gets the commits since its cursor as part of the snapshot, and not one by one.
