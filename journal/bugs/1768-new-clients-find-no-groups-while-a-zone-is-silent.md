# 1768. While a zone is silent, new clients of a large pool find no groups

Status: fixed
Found by: the tester of the limits

**Trigger.** A pool has over eight partitions. Its first zone loses power, so its packets vanish. A new client's address is a live node that has not served routes before.

**How it showed.** 3 of 3. With 16 partitions, all led, 3 to 9 of 24 clients failed after their 10 s. With 60 partitions, 10 of 20 failed after the usual 30 s. In the control the lost ports refuse, and all take 0.1 s.

**Cause.** `Links::call` in `crates/server/src/pool/links.rs` tries a partition's nodes in order, for seconds each. `hints` and `survey_all` in `queries.rs` cancel it after 500 ms, so it remembers no leader. Every round begins at the silent node again. The client then asks one partition a second.

**Fix.** A read that a node sends to another partition goes to the next member too after 100 ms. If that names the first as leader, no third is asked. So a survey ends within its 500 ms, and the leader is remembered. `lacking_in` and the controller's reads use the same call.

**Test.** `stuck/survey-waits-for-a-silent-first-node`. The first script holds too, and its slowest client takes 0.1 s.

**Cost.** A read that its leader takes over 100 ms to answer costs one follower a refusal.
