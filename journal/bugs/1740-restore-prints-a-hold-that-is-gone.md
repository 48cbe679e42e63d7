# 1740. `cluster restore` printed a hold that the pool lacked

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A held group moved and its hold was removed, after the source's last backup. The restore printed the hold, and `legal-hold list` had none.

**Cause.** It joined the holds of every copy that had served, before the reconcile had chosen among them.

**Fix.** It waits until the ranges are served, for up to 20 s, and prints what `legal-hold list` would. It warns of any range that is not served by then. The request's `with_stale` is gone. That also covers a sealed copy that is revived.

**Test.** `a_restore_prints_no_hold_that_only_a_former_copy_has` in `crates/cli/tests/cli/fleet/backups/legal.rs`.

**Cost.** A pool's restore ends only after its reconcile. The command of 0.6.0, against new nodes, prints only the holds of ranges that are served already.
