# 1021. An abandoned recovery stops a healthy partition (new with the fixes of 906, 926, 958)

Status: open
Found by: the tester of the fixes of epochs

**Promises:** P155 (a replaced node is removed for good), P59.

**Trigger:** one partition, no catalogue. B and C are down, and A is forced on. A dies. B and C boot, elect, and save. A is replaced, and `status --check` passes. Then A boots. No chance is involved.

**Seen:** 35 s later no read is answered: "a forced recovery has begun without this node's log". **0.4.0 holds.** Counts are in the results file.

**Control:** A stays off.

**Cause:** that of `wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition`. It is the very case that `replica/mail.rs` guards for hellos ("a recovery that nobody went on from"), and the map's era bypasses that guard. Eras from the clock would not mend this one.

Expected to fail: stuck/abandoned-recovery-stops-a-healthy-partition
