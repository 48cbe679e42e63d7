# 1172. Damage is hidden while its repair fails

Status: fixed
Found by: the tester of upgrades and alerts

**How it showed.** While a follower's repair kept failing, no scrape showed its damage, and no status named the file. So `ShardrootDamaged` never fired.

**Cause.** Both asked the store, which is closed for a repair.

**Fix.** While it is closed they give the damage that the node already keeps for its next open.

**Test.** `promise/damage-is-hidden-while-its-repair-fails`.

**Cost.** None.

**What is left.** That list leaves out shared files, and files that could not be read, since the next open tries those again.
