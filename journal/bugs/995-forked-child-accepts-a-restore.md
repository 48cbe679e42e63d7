# 995. Forked child accepts a restore

Status: fixed
Found by: the tester of the record

**How it showed.** After a restore, a Python client said so, but in a forked child it read the value from before its own saved commit.

**Cause.** The child built its client from the settings alone.

**Fix.** It starts from a copy of what the parent knew: the cluster, its map and members, each store's origin and highest `seq`, and each range's revival. The parent publishes that copy at each change, since a fork may come while its thread holds a lock. Revivals moved there too, so Rust's `fork()` now shares them.

**Test.** Its script, which CI runs.

**Cost.** A copy of the known cluster whenever a map is fetched, or a node says something new.
