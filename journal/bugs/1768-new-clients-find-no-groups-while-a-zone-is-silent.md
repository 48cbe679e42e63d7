# 1768. While a zone is silent, new clients of a large pool find no groups

Status: open
Found by: the tester of the limits

**Trigger.** A pool has over eight partitions. Its first zone loses power, so its packets vanish. A new client's address is a live node that has not served routes before.

**How it showed.** 3 of 3. With 16 partitions, all led, 3 to 9 of 24 clients failed after their 10 s. With 60 partitions, 10 of 20 failed after the usual 30 s. In the control the lost ports refuse, and all take 0.1 s.

**Cause.** `Links::call` in `crates/server/src/pool/links.rs` tries a partition's nodes in order, for seconds each. `hints` and `survey_all` in `queries.rs` cancel it after 500 ms, so it remembers no leader. Every round begins at the silent node again. The client then asks one partition a second.

**Fix** (not tried). Ask the next node after 50 ms, and let a survey go on past its answer.

**Elsewhere.** `lacking_in` in `drain.rs`. K1 has the same fallback.

**Test.** `stuck/new-clients-find-no-groups-while-a-zone-is-silent`, which is expected to fail.
