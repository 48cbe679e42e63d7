# 1014. Former partitions outage fails a moved groups request

Status: open
Found by: the tester of the record

**Promises:** P72, P102.

**Trigger:** a client used a group. The group moves, and later its former partition dies. The client then commits.

**Seen (3 of 3):** it waits its whole timeout, and is `Refused(unreachable)`, though the group's partition is healthy and the commit was never sent. **Control:** saved at once.

**Cause:** `Router::send` (client/src/groups/router.rs) leaves a request in the old way's lane, and looks for another way only after its timeout. Not 952: no map is needed here, and the dead partition is not 0.

Expected to fail: promise/former-partitions-outage-fails-a-moved-groups-request
