# 1881. After a held group was restored, a replayed commit got 200 and was not there

Status: fixed
Found by: the tester of the fixes of retries and holds

**How it showed.** A held group cannot be erased, so its recipe loads over it and then deletes. A replay under a later commit's key got 200, and the chat lacked the message.

**Cause.** The fix of 1726 ended keys only if the group was empty. One write between `erase` and `load` had the same effect.

**Fix.** A `load --overwrite` of a group's own dump, into a group that is not empty, puts the keys of later commits in doubt. Their repeats are *unknown*, and say why. To end them would apply a commit twice wherever the operator keeps what came later.

**Test.** `keyed::each_of_several_restores_leaves_the_keys_that_its_moment_had`. The script covers `load`. Script in CI: wrong/replay-after-a-held-groups-restore-is-dropped

**Cost.** Such a replay needs a new key, once its caller has read the data.
