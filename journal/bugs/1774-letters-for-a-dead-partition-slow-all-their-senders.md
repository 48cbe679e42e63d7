# 1774. Letters for a dead partition slow every partition that sends them

Status: open
Found by: the tester of the limits

**Trigger.** One partition is down. 60,000 groups elsewhere have each sent it one letter. Then all is quiet. With a letter in each of 25,000 commits a second and 300 partitions, every partition has that many after 12 minutes.

**How it showed.** 4 of 4. The idle sender's leader burns most of a core until the receiver returns. Its other groups' commits went from 2 ms to 146 at the median, and in another run from 6 to 494 on average. Once the leader changed. The control holds.

**Cause.** `deliver` in `crates/server/src/pool/post.rs` retries every failed outbox each 200 ms. Beyond `MOST_FAILED` it also searches the whole store again, without end. That task shares its one thread with replication.

**Fix** (not tried). Park outboxes by their receiver's partition, and let one probe wake them. Move couriers off that thread.

**Elsewhere.** A full receiver should do the same.

**Test.** `stuck/letters-for-a-dead-partition-slow-all-their-senders`, which is expected to fail.
