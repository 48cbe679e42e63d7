# 1180. Move to a slow target never seals

Status: fixed
Found by: the tester of the record

**Promise.** P118. It probably is the long move that known-issues.md lists as not traced.
**Trigger.** `--fsync-delay 300ms` at the target, and 2,500 small commits a second under own identities. One client name does it too.
**How it showed.** The move has not ended after 45 s: 3 of 3. With identities that the client makes, the whole script takes 15 s: 3 of 3. At 3,000 a second, one move had not ended after 150 s of load and 120 s of quiet. At 1,000 it ended.
**Cause.** By reading: `Mover::hand_over` spends one serial commit on each 2,048 receipts, on top of those for the changes. So the rounds of `seal` do not shrink, and nothing slows the source, seals anyway or cancels.

**Fix.** It is bug 1163, which has the tests and the cost. `stuck/move-to-a-slow-target-never-seals` holds too.
