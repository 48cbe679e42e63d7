# 206. A damaged `label` failed every backup, and `verify` passed it

Status: partly fixed
Found by: the tester of the operator's tools

**How it showed.** Backups failed with advice to restore, while `verify` exited 0.

**Cause.** `verify` did not read the file, and a node writes it only when it starts or is seated.

**Fix.** `verify` names it, and the message says that a restart writes it again.

**Test.** `audit::a_damaged_label_is_named` in the simulator's `observer` suite fails without the fix.

**Cost.** None.

Known issue: a running node does not mend a damaged `label` by itself, and backups of its directory fail until it is restarted.

Expected to fail: promise/damaged-label-needs-a-restart
