# 386. One damaged shard kept the loaded keys of other shards from expiring

Status: fixed
Found by: the tester of the core

**How it showed.** A lone node had a flipped bit in a table of shard 7. None of the 70 loaded keys that were due in shards 0 to 6 went in 40 s. 5e87bd0 does so too.

**Cause.** An error in one range dropped all the ranges that were left, and each pass began at the same end again.

**Fix.** Only that range is dropped. The next pass reads all due ranges again, as it did before.

**Test.** `rules::a_damaged_shard_does_not_keep_the_loaded_keys_of_others` in the simulator's `store` suite found the keys still there without the fix. The tester's script holds.

**Cost.** While the damage lasts, each pass reads the due ranges of the sound shards again. Not measured.
