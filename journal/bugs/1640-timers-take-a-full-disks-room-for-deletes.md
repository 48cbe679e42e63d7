# 1640. Timers take the room that a full disk keeps for deletes

Status: fixed
Found by: a trial of another lead, that a delete with an idempotency key needs room. It does not

**Promise.** Deletes work on a full disk, and to set a timer needs room.

**Trigger.** A disk is full, and a caller goes on sending `delete` with `after`. Those were saved until the reserve was gone. The delete that would have made room was then refused as `disk_full`. The control, which went on with puts, held.

**Cause.** The gate lets a commit use the deletes' room if it puts only a group's own records, so that a full disk takes a seal or a rule. It named the own keys that are data, letters and preserved values, and timers were not among them.

**Fix.** A timer on a lane's key is data. That of an idempotency key's record is not, so a keyed delete still works.

**Left.** Those records take that room too, for eleven minutes each. Very many keyed commits that free nothing may thus do the same. Nobody has tried it.

Its script: stuck/timers-take-a-full-disks-room-for-deletes
