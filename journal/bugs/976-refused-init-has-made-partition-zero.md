# 976. Refused init has made partition zero

Status: fixed
Found by: the tester of upgrades

**How it showed.** A refused `init` had created partition 0 with the mistaken settings.

**Cause.** Only each founder checked its seed, and partition 0 went first.

**Fix.** `init` and `add-partition` first check every node's store and `--shards` against the count and `--groups`.

**Test.** Its script, also with `shards`. Only the script has been seen to fail without the fix, by its finder.

**Cost.** Not measured.
