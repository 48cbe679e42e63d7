# 909. Blank log end steps back

Status: open
Found by: the tester of stated limits

**Promise:** P1, P73.

**Trigger:** a lone node crashes within 2 s of its commits, and the log's end reads as old, or blank (`zeros`). It needs a faulty disk.

**Seen:** 3 of 3, and 2 of 2 with `zeros`. Seq 21 reopens as 1, and `verify` exits 0. Recovery erases the shard log's copy of all 20 commits.

**Control:** holds with the log untouched.

**Cause:** `repair` in crates/store/src/open/repair.rs. Only later records vouch for a record.

**The finder's proposal:** in a lone store, after the record's sync and before the reply, append and sync "saved through N" in one dirty shard's log. An open that finds a mark past the last record refuses, until `salvage`. Promise 4 holds. It costs a second sync for each batch. An unsynced mark is nearly free, but covers only process crashes. Do not refuse every shard tail: an ordinary torn commit leaves one.

**Elsewhere:** sole voters; a follower's tail.

Expected to fail: lose/blank-log-end-steps-back
