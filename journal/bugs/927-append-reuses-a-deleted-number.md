# 927. Append reuses a deleted number

Status: open
Found by: the tester of stated limits

**Promise:** P24, P360.

**Trigger:** guides.md's import, or a group's restore into a younger pool. The newest message is deleted, and another is appended. Plain use.

**Seen:** 3 of 3. Two messages get the key `m/…501`. A reader that goes on after the first misses the second.

**Control:** holds with no import.

**Cause:** `last_number` in crates/store/src/pipeline/order/reads.rs counts only live keys.

**The finder's proposal:** keep the highest number that was above the `seq` as a floor for its shard, through merges and moves, and append above it. It changes the format, and touches no other shard.

**Elsewhere:** expiry and range deletes. promise/append-counts-a-key-it-deleted's control expects today's numbers.

Expected to fail: wrong/append-reuses-a-deleted-number
