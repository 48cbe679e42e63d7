# 515. The ages of loaded keys were forgotten

Status: fixed
Found by: the review of 0.3.0

**How it showed.** Five tenants were loaded, each with keys of 89 days in all 4,096 shards. The first tenant's keys then counted as new, and would outlive their rule.

**Cause.** The list of loads lies in the manifest, and dropped its earliest entries beyond 16,384 ranges or 65,536 commits.

**Fix.** It drops nothing that a key still needs. The leader measures it now and then, and a load is invalid once it has 16 MiB, which is about 300,000 ranges of short keys. The error names both ways on. A purge frees the ranges and commits
that have no loaded key left; it used to keep any range that had some key. A dump without ages needs no room. A long list is stored apart from its page, so checkpoints share it until shard 0's tables change.

**Test.** `rules::no_load_is_forgotten_and_one_that_the_list_has_no_room_for_is_invalid` fails without the fix. `wrong/loaded-ages-are-forgotten` holds.

**What was weighed.** None of these was built.

| Option | Why not |
|---|---|
| Join ranges when there are too many | A commit may put a new key outside its ranges, which would then be aged: bug 15. Shard 0's log does not say whether it did |
| Forget a load that is older than every rule | A rule that is set later would be late, in silence |
| No limit | Memory would grow with loads times shards |
| Write the age into the key's record when its shard is flushed | This alone needs no limit. But a fetch may pair one copy's shard 0 with another's unflushed shard, and it changes every table |

**Cost.** A full list takes about three times its size in memory, by the sizes of its types. `--memory` does not count that.
