# 1235. A purge leaves an erased group's name in the manifests, if one of its keys had expired

Status: fixed
Found by: the tester of the core

**Promise.** docs/building/retention.md: "A purge removes an erased group's name too, unless it has rules or is named in another's `undelivered/`" (bug 951).

**Trigger.** No fault. A key expires under the group's own rule, or by an `expire` operation. The rule is removed, and the group is erased and purged. Its shard is left with no table, as when the group is alone in its range.

**Seen.** 3 of 3 on fd5f8b51: after two purges that exit with 0, the name and the pattern are in `manifests/*.pages` and their twins on all three copies. The control's rule expires nothing, and holds. `testing/protocol/erasures.py` found it, 14 times in 72 purges.

**Cause.** An expiry leaves a floor whose pattern has the group's name, and any lane's. Only the end of a merge forgets floors (`Merge::apply`, `TableSet::forgetting`). `Flushed::onto` keeps them even when it writes no table, and a shard with no run is never merged. `Maintenance::sizes` then skips it for good. By reading, a plain store keeps such patterns too.

**Fix.** A shard that is left with no table keeps no floor. That holds after a flush, a merge, and the removal of tables that have expired whole. One that 0.4.0 left so loses its floors at its next flush.

**Test.** The script, which failed before. The trees' random tests now assert it after each flush.

**Cost.** None seen.

Script in CI: secure/purge-leaves-a-name-in-an-expirys-floor
