# 1774. Letters for a dead partition slow every partition that sends them

Status: fixed
Found by: the tester of the limits

**Trigger.** One partition is down. 60,000 groups elsewhere have each sent it one letter. Then all is quiet. With a letter in each of 25,000 commits a second and 300 partitions, every partition has that many after 12 minutes.

**How it showed.** 4 of 4. The idle sender's leader burns most of a core until the receiver returns. Its other groups' commits went from 2 ms to 146 at the median, and in another run from 6 to 494 on average. Once the leader changed. The control holds.

**Cause.** `deliver` in `crates/server/src/pool/post.rs` retries every failed outbox each 200 ms. Beyond `MOST_FAILED` it also searches the whole store again, without end. That task shares its one thread with replication.

**Fix.** A partition that has failed a survey gets one round at a time, and nothing is searched for it. Where it answers but refuses, as when it is full, about 160 outboxes a second are tried again, however many wait. `cluster status` names the partition and the cause. See [the decision](../groups/outbox-index.md).

**Test.** `a_silent_partition_gets_one_round_a_tick_and_all_follow_once_it_answers` and `outboxes_that_keep_failing_are_tried_at_a_fixed_rate_and_hold_up_no_other`, in `crates/server/src/pool/post/lines/tests.rs`.

**Cost.** With hundreds of outboxes refused, the first retry after the receiver has room comes up to 1.6 s later.
