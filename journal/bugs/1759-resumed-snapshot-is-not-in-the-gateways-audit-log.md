# 1759. A snapshot that started from a cursor was not in the gateway's audit log

Status: fixed
Found by: the tester of the clients

**How it showed.** A caller resumed from the first cursor of another's snapshot, and got all 2,000 keys. No entry named her.

**Cause.** The gateway went by the parameter `snapshot`, but a cursor remembers it, and a reset brings one too.

**Fix.** The feed tells its sink whenever its cursor comes to await a snapshot, before any key is given. The entry and the count of memory both go by that. A resume that gives no keys logs none.

**Test.** `test_a_snapshot_is_audited_whenever_one_is_given`, and secure/resumed-snapshot-is-not-in-the-gateways-audit-log.

**Cost.** None.
