# 1778. After a failover, a letter queues behind all that have already arrived

Status: open
Found by: the tester of the limits

**Trigger.** 150,000 users have each sent a letter in the last minutes, and all have arrived. One more is on its way when its sender's leader is killed.

**How it showed.** 2 of 2. It arrives 12 to 13 s after both partitions serve. The control, with 1,000 users, takes 0.2 s. With 300,000 it took 25 s. The new leader then burned a core for over 30 s, and new letters took 400 ms in place of 14. Senders keep letters for 5 to 15 minutes at least, so 500 new pairs a second give such numbers.

**Cause.** `search_part` in `crates/server/src/pool/post.rs` gives kept and waiting outboxes alike to the couriers, in order of position. Each costs a round with a call to its receiver.

**Fix** (not tried). Tell them apart in the search, and queue waiting ones first. Release kept ones in bulk, by receiver.

**Elsewhere.** By reading, the same search runs every five minutes, and after each move or hold.

**Test.** `stuck/letters-wait-behind-all-kept-ones-after-a-failover`, which is expected to fail.
