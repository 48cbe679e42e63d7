# 1084. `--snapshot` with a cursor gives no keys, and no error

Status: open
Found by: the tester of the record

**Promise.** P195. feeds.md: "With `snapshot`, it first gives each group's keys". The flag's help: "Print each group's keys before its commits". Minor.

**Trigger.** No fault. A consumer that had followed without a snapshot resumes from its cursor, and now asks for one.

**Seen.** 3 of 3 runs; the control holds. It exits 0 with only the later commits, so the copy lacks all older keys. Python's `follow(cursor, snapshot=True)` does the same (once).

**Cause.** `PoolCursor::new` (crates/groups/src/feed/cursor.rs) sets `dumps` and leaves the legs placed. The cursor knows that it had no snapshot, so it could make them `Lost`, or refuse.

Expected to fail: promise/snapshot-after-a-cursor-gives-no-keys
