# 1021. An abandoned recovery stops a healthy partition

Status: fixed
Found by: the tester of the fixes of epochs

**How it showed.** A was forced on and died. B and C booted, went on, and replaced A. When A booted, no read was answered any more.

**Cause.** As 1020, with no chance involved: any recovery's era is above the first.

**Fix.** As 1020.

**Test.** `a_recovery_whose_survivor_was_then_replaced_gives_way_for_good`, and its script.

**Cost.** As 1020.
