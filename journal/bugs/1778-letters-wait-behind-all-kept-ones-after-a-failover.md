# 1778. After a failover, a letter queues behind all that have already arrived

Status: fixed
Found by: the tester of the limits

**Trigger.** 150,000 users have each sent a letter in the last minutes, and all have arrived. One more is on its way when its sender's leader is killed.

**How it showed.** 2 of 2. It arrives 12 to 13 s after both partitions serve. The control, with 1,000 users, takes 0.2 s. With 300,000 it took 25 s. The new leader then burned a core for over 30 s, and new letters took 400 ms in place of 14. Senders keep letters for 5 to 15 minutes at least, so 500 new pairs a second give such numbers.

**Cause.** `search_part` in `crates/server/src/pool/post.rs` gives kept and waiting outboxes alike to the couriers, in order of position. Each costs a round with a call to its receiver.

**Fix.** The index has waiting outboxes apart from kept ones, and a new leader reads those first. A kept one gets a round only if its receiver is at another site, there has been a setback, or its letters may go. That review takes a sixty-fourth of a core, except after a revival. See [the decision](../groups/outbox-index.md).

**Test.** `no_search_looks_at_other_groups_nor_one_for_waiting_letters_at_kept_ones`, in `testing/groups-sim/tests/storms/index.rs`, and `a_burst_is_left_to_the_search_and_a_lone_letter_passes_it`, in `crates/server/src/pool/post/lines/tests.rs`.

**Cost.** That of the index, which [the decision](../groups/outbox-index.md) gives. Releasing a kept outbox still takes a round of its own.
