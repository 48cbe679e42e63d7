# 1970. Going back and upgrading again loses a value, and stops timers

Status: fixed
Found by: the tester of the operator's tools

**Trigger.** A pool at level 6 goes back by 0.6.0's `cluster restore` of the scheduled backups. That exits 0 with no warning. (The manual names the backup by hand of step 1, but `cluster restore` refuses that, so this is the only way back that works for a pool.) Later it is upgraded again.

**How it showed.** (1) A key whose timer 0.7.0 set, and 0.6.0 ran out, is put again as a lasting value. After the second upgrade, the first commit with a condition on it (by reading, also an `add` or a put) deletes it. (2) A timer that was set on 0.6.0 never fires after the second upgrade: the key reads on, and a dump shows `0ms`. `cluster status` has no problem.

**Cause.** The backups' format is still 5, and nothing in them has the floor, so 0.6.0 takes a store with `s/indexed/COPY`, marks and hints, and keeps none of them up. 0.7.0 then trusts `s/indexed`: `Indexer::tend` adopts nothing, `Search::read_hints` finds no hint, and `Request::marks` takes the stale mark for an overdue timer.

**0.6.0:** no, it needs both releases. The control goes back to backups from before the upgrade.

**Fix.** The record of a store at level 6 names version 6, so 0.6.0 refuses it by name, as the manual said. To have this release find and drop stale indexes was turned down: each kind of key that level 6 adds would need that, and marks would need a walk of all groups. 0.6.0 can still be given a copy of an upgraded directory by hand.

**Test.** The script, which runs 0.6.0.

**Cost.** This is the round's one new format. 0.6.0 cannot use a destination that has such a record.
