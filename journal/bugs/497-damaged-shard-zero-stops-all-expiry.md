# 497. Damage to shard 0's log stops expiry in every shard of a lone node

Status: open
Found by: the tester of the store's fixes, from a lead of the tester of the core

**How it showed.** With one flipped bit in shard 0's log, or with that log missing, due keys of sound shards stayed, and no rule could be listed or set. Release 0.2.0 has it too.

**Cause.** The rules and the loads' ages are read through shard 0, which needs all its logs. A dump reads those ages too.

**What failed.** No fix was built. To go on with the rules that can be read could delete keys under a rule whose removal is in the damaged bytes, which is a loss.
A second copy of the rules needs another format.

Known issue: While a lone node's log of shard 0 is damaged or missing, no key expires in any shard, and rules cannot be listed or set. Dumps of other shards fail too if no live copy has that log. Delete due keys yourself, or restore a backup.

Expected to fail: stuck/damaged-shard-zero-stops-all-expiry
