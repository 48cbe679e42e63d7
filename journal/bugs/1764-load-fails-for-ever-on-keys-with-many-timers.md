# 1764. `load` fails for ever on keys with many timers, and the recipe leaves the group empty

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** 1,000 keys had 101 timers each. The recipe for one group erased it, and `load` then failed at every run with 102,001 operations in a commit.

**Cause.** `load` put all of a key's timers in its commit, and cut its commits by keys and bytes alone.

**Fix.** A key ends with its earliest timer, so `load` keeps only that. A commit of 1,024 keys then has a bounded count of operations and bytes.

**Test.** `a_load_gives_a_key_only_its_earliest_timer`, with 100,001 timers on one key.

**Cost.** `timers` in the result counts keys.
