# 1767. After one slow spell, a client refuses most commits for good

Status: open
Found by: a tester of 0.6.0

**Trigger.** A service fans out 100 commits twice a second. Its link is slow for eight seconds, and then fast again.

**How it showed.** 3 of 3. Some 30 to 40 s later, 70% of its commits are still refused as `overloaded`. A new client beside it saves all. The control holds. A starved node did the same once.

**Cause.** `Overload::end_period` in `crates/client/src/lane/overload.rs` counts any period with a refusal as growth, so refusals renew the overload that causes them. The limit is what was answered in 250 ms, which the limit itself caps. It lapses only after two seconds with no refusal.

**Fix.** Not tried. Count a refusal as growth only if the backlog never emptied in that period. End the overload once the lane has been idle and its waits are short.

**Elsewhere.** Reads use the same code. A gateway has one client, so all its callers would suffer.

**Test.** `stuck/client-sheds-for-ever-after-a-slow-spell`, which is expected to fail.
