# 995. Forked child accepts a restore

Status: open
Found by: the tester of the record

**Promises:** P327 ("in all clients derived from this one too"), P71, P62. Not admitted: python.md says only that a child gets its own connections. Compare the fixed `rust-fork-accepts-a-restore`.

**Trigger:** a Python client saves commits. The store is restored from an older backup. The process forks (a new worker), and the child uses the same client.

**Seen (3 of 3):** the parent gets `Invalid`; the child reads the value from before the client's own saved commit, with no error. **Control** (the child used it before the restore): `Invalid`.

**Cause:** `Links.current` (python/src/shardroot/_link.py) builds the child's `Link` from the settings alone. By reading, it also forgets the cluster (P324), revivals of ranges (P177), and the members that it had learned (P42).

Expected to fail: wrong/forked-child-accepts-a-restore
