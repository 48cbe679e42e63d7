# 206. A damaged `label` failed every backup, and `verify` passed it

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Backups failed with advice to restore, while `verify` exited 0.

**Cause.** `verify` did not read the file, and a node writes it only when it starts or is seated.

**Fix.** `verify` names it. A cluster's node reads it every 5 s, and writes it again in place if it is damaged.

**Test.** `audit::a_damaged_label_is_named` in the simulator's `observer` suite, and `fleet::damage::a_running_node_mends_its_label` in
`crates/cli/tests/cli`, fail without their parts of the fix. `promise/damaged-label-needs-a-restart` holds.

**Cost.** One small read every 5 s.
