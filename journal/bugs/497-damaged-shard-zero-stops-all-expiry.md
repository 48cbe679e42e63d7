# 497. Damage to shard 0's log stops expiry in every shard of a lone node

Status: fixed
Found by: the tester of the store's fixes, from a lead of the tester of the core

**How it showed.** With one flipped bit in shard 0's log, or with that log missing, due keys of sound shards stayed, and no rule could be listed or set. Release 0.2.0 has it too.

**Cause.** The rules and the loads' ages are read through shard 0, which needs all its logs. A dump reads those ages too.

**Fix.** Records and manifests keep [a second copy](../storage/twins.md) of the rules that are in that log, and the store turns to it. A dump reads the log only if it has a load.

**Test.** `rules::rules_hold_and_can_be_changed_though_the_log_that_set_them_is_lost` in the simulator's `store` suite fails without the fix. `stuck/damaged-shard-zero-stops-all-expiry` holds.

**What failed.** To go on with the rules that can be read could delete keys under a rule whose removal is in the damaged bytes, which is a loss.

The first fix missed a store that was upgraded after a crash, since old records have no such copy. An open that finds none now has shard 0 flushed.
`upgrade::interrupted::the_rules_of_a_crashed_store_outlive_its_logs_once_it_is_upgraded` fails without that.

**Cost.** Three bytes in each record. Loaded keys whose ages are in the damaged log count from their load, and so expire late.
