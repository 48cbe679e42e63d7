# 1767. After one slow spell, a client refuses most commits for good

Status: fixed
Found by: a tester of 0.6.0

**Trigger.** A service fans out 100 commits twice a second. Its link is slow for eight seconds, and then fast again.

**How it showed.** 3 of 3. Some 30 to 40 s later, 70% of its commits are still refused as `overloaded`. A new client beside it saves all. The control holds. A starved node did the same once.

**Cause.** `Overload::end_period` in `crates/client/src/lane/overload.rs` counted any period with a refusal as growth, so refusals renew the overload that causes them. The limit is what was answered in 250 ms, which the limit itself caps. It lapses only after two seconds with no refusal.

**Fix.** The lane now knows how long it stood empty. A node's capacity is what it answered in the time in which it had work, so the limit no longer caps its own measure. A refusal counts as growth only in a period that left the node less than a tenth of its time to spare, and idle time counts as relief by its length. Reads share the code.

**Test.** `an_overload_ends_once_the_node_is_quick_again_though_bursts_pass_its_limit`. Before the fix it refused 29,750 of 34,000 after the node was quick again. The script and its control hold: none of 2,000 commits failed.

**Cost.** A true overload that comes only in bursts leaves the node idle while it is shed. That now ends the shedding until the backlog has grown again, so more is saved, and waits swing up to some seconds. See [1942](1942-overload-in-bursts-is-not-shed.md).
