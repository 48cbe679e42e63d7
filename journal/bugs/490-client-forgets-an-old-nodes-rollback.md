# 490. A client forgot a rollback that a node of 0.2.0 had reported

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the last fixes, who ran it in Python

**How it showed.** As 32, with this release's Python client and a node of 0.2.0: after one commit by anybody, it read the old value with no error.

**Cause.** Both clients knew a rollback only by a trailer, which that release does not send.

**Fix.** They also know its message, which can no longer change.

**Test.** `a_rollback_that_a_node_of_0_2_0_reports_is_kept` failed without the fix, in each client. `wrong/client-forgets-a-rollback` with the binary of 0.2.0 had Python read the old value without it, and get an error with it.
The script's Rust client is that binary, so it still exits 1 there.

**Cost.** None.
